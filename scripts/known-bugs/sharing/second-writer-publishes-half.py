#!/usr/bin/env python3
"""Two programs have another user's file open for writing, from before a watch that can take no lease.

One writes half of the file, and the other closes it. The half must not be published.
In the control the other does not close it.
"""

import os

from harness import CONTROL, NO_LEASE, fill, main, need, until


def test(s):
    folder = fill(s.top / "show", {"cut.edl": b"first cut", "a.exr": b"a" * 900})
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    cap = s.grant("peer-1", "--follow")
    os.chown(folder / "cut.edl", 4321, 4321)
    half = b"half of the second cut"
    with open(folder / "cut.edl", "r+b") as other, open(folder / "cut.edl", "r+b", 0) as writer:
        s.spawn(NO_LEASE + s.line("peer-1", "share", folder, "--name", "show", "--watch"), "watch")
        need(until(30, lambda: "shared show" in s.log("watch")), "the watch did not start")
        writer.write(half)
        if not CONTROL:
            other.close()
        until(25, lambda: s.cat(cap, "cut.edl").stdout == half)
        got = s.cat(cap, "cut.edl").stdout
    return got != half, f"while its writer has it open, a follower reads {got!r}"


main(test, peers=2)
