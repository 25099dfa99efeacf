#!/usr/bin/env python3
"""`HOME/mirrors` leads to a disk on which the user has a folder with the share's name, and in that a folder named with
64 hex digits. `unshare` must leave it where it is. In the control its name is one digit shorter.
"""

from harness import CONTROL, fill, main


def test(s):
    name = "a" * (63 if CONTROL else 64)
    own = fill(s.top / "disk/show" / name, {"work": b"the user's"}) / "work"
    (s.homes / "peer-2/mirrors").symlink_to(s.top / "disk")
    s.ok("peer-1", "share", fill(s.top / "show", {"cut": b"one"}), "--name", "show")
    s.run("peer-1", "mirror", "add", "show", "--to", "peer-2")
    s.run("peer-1", "share", s.top / "show", "--name", "show", "--wait")
    s.run("peer-1", "unshare", "show")
    names = len(list((s.top / "disk").rglob("work")))
    return own.exists(), f"in its place: {own.exists()}; names of it on the disk: {names}"


main(test, peers=2)
