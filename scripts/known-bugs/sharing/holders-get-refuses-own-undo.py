#!/usr/bin/env python3
"""A folder publishes an edit, a mere holder runs `get` in it, and the folder then undoes its edit.

A folder may always undo its own changes. In the control the owner runs that `get`.
"""

from harness import CONTROL, fill, main, why


def test(s):
    folder = fill(s.top / "show", {"a.exr": b"first", "b.exr": b"b" * 900})
    share = ["share", folder, "--name", "show"]
    s.ok("peer-1", *share)
    fill(folder, {"a.exr": b"second"})
    s.ok("peer-1", *share)
    holder = "peer-1" if CONTROL else "agent-1"
    cap = s.ok("peer-1", "grant", "show", "--to", holder, "--reads", 999)
    s.ok(holder, "get", cap, folder, "--replace")
    fill(folder, {"a.exr": b"first"})
    done = s.run("peer-1", *share)
    return done.returncode == 0, f"the undoing ended with {why(done)}"


main(test, peers=1)
