#!/usr/bin/env python3
"""After a version of its own, an owner shares an old copy that `share` has never seen.

That undoes the other owner's fix, so it must be refused. In the control the copy is up to date.
"""

import time

from harness import CONTROL, fill, main, why


def test(s):
    ann = fill(s.top / "ann", {"comp.nk": b"with the flaw", "a.exr": b"a" * 900})
    s.ok("peer-1", "share", ann, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-3")
    bob, stick = s.top / "bob", s.top / "stick"
    s.system("cp", "-a", ann, bob)
    s.system("cp", "-a", ann, stick)
    s.ok("peer-2", "share", bob, "--name", "show", "--wait")
    fix = {"comp.nk": b"fixed"}
    s.ok("peer-2", "share", fill(bob, fix), "--name", "show", "--wait")
    s.ok("peer-1", "share", fill(ann, fix | {"a.exr": b"b" * 900}), "--name", "show", "--wait")
    time.sleep(1.1)
    s.system("cp", "-r", ann if CONTROL else stick, s.top / "laptop")
    done = s.run("peer-1", "share", s.top / "laptop", "--name", "show")
    got = s.ok("agent-1", "cat", s.grant("peer-1"), "comp.nk")
    return got == "fixed", f"`share`: {why(done)}; the newest comp.nk is {got!r}"


main(test)
