#!/usr/bin/env python3
"""A mirror's store is on a disk of its own, which is unmounted and leaves an empty folder.

`unshare` must not say that the copy is freed while it stays. In the control the disk is mounted.
"""

import os

from harness import CONTROL, fill, main, need, places_of


def test(s):
    plate, disk, store = os.urandom(50_000), s.top / "disk", s.homes / "peer-2/mirrors"
    disk.mkdir()
    s.stop("peer-2")
    s.mount(store, "--bind", disk)
    s.start("peer-2")
    s.ok("peer-1", "share", fill(s.top / "show", {"a.exr": plate}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    need(places_of(plate, disk), "the copy is not on the disk")
    s.stop("peer-2")
    if not CONTROL:
        s.system("umount", store)
    s.start("peer-2")
    done = s.run("peer-1", "unshare", "show")
    left = len(places_of(plate, disk))
    return (
        done.returncode != 0 or not left,
        f"`unshare` exited {done.returncode} with {done.stdout!r}; copies on the disk: {left}",
    )


main(test, peers=2, mounts=True)
