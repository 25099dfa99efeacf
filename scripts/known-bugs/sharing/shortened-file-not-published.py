#!/usr/bin/env python3
"""Under a watch with no lease and no `--settle`, another user's file is shortened by name, and one is made
as `flock` does. Nobody has them open, so both must be published. In the control writers close them.
"""

import os

from harness import CONTROL, NO_LEASE, fill, main, need, until


def test(s):
    folder = fill(s.top / "show", {"cut.edl": b"keep drop", "a.exr": b"a" * 900})
    watch = s.line("peer-1", "share", folder, "--name", "show", "--watch")
    s.spawn(NO_LEASE + watch, "watch")
    need(until(30, lambda: "shared show" in s.log("watch")), "the watch did not start")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    cap = s.grant("peer-1", "--follow")
    os.chown(folder / "cut.edl", 4321, 4321)
    if CONTROL:
        with open(folder / "cut.edl", "r+b") as file:
            file.truncate(4)
    else:
        os.truncate(folder / "cut.edl", 4)
    lock = os.open(folder / "lock", os.O_CREAT | (os.O_WRONLY if CONTROL else os.O_RDONLY))
    os.fchown(lock, 4321, 4321)
    os.close(lock)

    def read():
        return s.cat(cap, "cut.edl").stdout, s.cat(cap, "lock").returncode

    has_come = until(70, lambda: read() == (b"keep", 0))
    return has_come, "after up to 70 s a follower reads {!r}, and exits {} for `lock`".format(
        *read()
    )


main(test, peers=2)
