#!/usr/bin/env python3
"""A store behind a link has nothing but its tree, as release 0.4 left that of a mirror which published and pruned.
The mirror must go on copying. In the control the store is in the home.
"""

from harness import CONTROL, fill, main, why


def test(s):
    stores = s.homes / "peer-2/mirrors"
    if not CONTROL:
        (s.top / "disk").mkdir()
        stores.symlink_to(s.top / "disk")
    fill(stores / "show/newest", {"cut": b"one"})
    s.ok("peer-1", "share", fill(s.top / "show", {"cut": b"one"}), "--name", "show")
    done = s.run("peer-1", "mirror", "add", "show", "--to", "peer-2")
    return done.returncode == 0, f"`mirror add`: {why(done)}"


main(test, peers=2)
