#!/usr/bin/env python3
"""Another owner shares a .countdownignore of *.tmp. A job must still deliver its frame. In the control that owner shares a note."""

from harness import *


def test(s):
    folder = s.show(frames("a", range(3)))
    s.ok("peer-1", "receive", "show")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    s.system("cp", "-a", folder, s.top / "bob")
    s.ok(
        "peer-2",
        "share",
        fill(s.top / "bob", {"note" if CONTROL else ".countdownignore": b"*.tmp\n"}),
        "--name",
        "show",
    )
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--writes", 99)
    done = s.run("agent-1", "put", cap, fill(s.top / "out", {"f.exr": b"x"}))
    return not done.returncode, f"`put` gives {why(done)}"


main(test, peers=2)
