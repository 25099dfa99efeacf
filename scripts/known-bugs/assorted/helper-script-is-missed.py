#!/usr/bin/env python3
"""A job leaves a named helper, whose first line uses env. Its output must be delivered. In the control it names Python itself."""

from harness import *


def test(s):
    s.show({"f": b"x"})
    s.ok("peer-1", "receive", "show")
    out = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--writes", 99)
    helper = s.top / "lic.py"
    helper.write_text(
        f"#!{sys.executable if CONTROL else '/usr/bin/env python3'}\nimport time\ntime.sleep(12)\n"
    )
    helper.chmod(0o755)
    job = f'{helper} >/dev/null 2>&1 & sleep 1; echo x > "$COUNTDOWN_OUTPUT/frame"'
    done = s.run(
        "agent-1", "run", s.count(99), "--output", out, "--helper", "lic.py", "--", "sh", "-c", job
    )
    return not done.returncode, f"`run` gives {why(done)}"


main(test, peers=1)
