#!/usr/bin/env python3
"""Another user's file is shortened by name, under a watch with no lease and no `--settle`.

Nobody has it open, so it must be published. In the control it is opened, shortened and closed.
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
    has_come = until(70, lambda: s.cat(cap, "cut.edl").stdout == b"keep")
    return has_come, f"after up to 70 s a follower reads {s.cat(cap, 'cut.edl').stdout!r}"


main(test, peers=2)
