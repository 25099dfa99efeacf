#!/usr/bin/env python3
"""One artist makes a script executable, and submits that. Another edits it in an older copy. His `submit`
exits with 0, and the script is no longer executable. In the control he fetches first."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    ana, ben = s.artists()
    (ana / "plates/1").chmod(0o755)
    s.ok("agent-1", "submit", ana)
    if CONTROL:
        s.ok("agent-2", "get", "show", ben, "--delete")
    done = s.run("agent-2", "submit", fill(ben, {"plates/1": b"his"}))
    mode = (s.top / "show/plates/1").stat().st_mode
    return bool(mode & 0o100), f"`submit`: {why(done)}; the owner's file has the mode {mode:o}"


main(test)
