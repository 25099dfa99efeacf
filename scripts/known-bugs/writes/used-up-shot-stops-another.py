#!/usr/bin/env python3
"""An artist has two shots, and has used up the reads of one. `get show --delete --path` of the other exits
with 5, though that one has thousands left. In the control both have reads left."""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    s.show({"old/frame": b"frame"})
    ana = s.top / "ana"
    s.editor("agent-1")
    old = s.editor("agent-1", "old", reads=10000 if CONTROL else 4)
    for _ in range(5):
        s.run("agent-1", "cat", old, "old/frame")
    done = s.run("agent-1", "get", "show", ana, "--delete", "--path", "plates")
    return not done.returncode, f"`get`: {why(done)}"


main(test)
