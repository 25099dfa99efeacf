#!/usr/bin/env python3
"""A mirror returns after it missed a version that a job reads. The one mirror that has that version is off, and comes
back a little later. The first must then copy the version. In the control the other mirror is never off.
"""

import time

from harness import CONTROL, fill, main, need, places_of, until, why


def test(s):
    def publish(data):
        s.ok("peer-1", "share", fill(s.top / "show", {"a.exr": data}), "--name", "show")

    def has(mirror, data):
        return places_of(data, s.homes / mirror)

    publish(b"first take")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2", "peer-3")
    s.stop("peer-2")
    publish(b"the second take")
    cap = s.grant("peer-1")
    need(until(20, lambda: has("peer-3", b"the second take")), "version 2 was not copied")
    publish(b"and the third take")
    need(until(20, lambda: has("peer-3", b"and the third take")), "version 3 was not copied")
    if not CONTROL:
        s.stop("peer-3")
    s.start("peer-2")
    need(until(20, lambda: has("peer-2", b"and the third take")), "the mirror did not catch up")
    if not CONTROL:
        has_given_up = until(25, lambda: "mirrored at most in part" in s.log("peer-2"))
        need(has_given_up, "the mirror did not try version 2")
        s.start("peer-3")
    until(10, lambda: has("peer-2", b"the second take"))
    time.sleep(1)
    s.stop("peer-3")
    read = s.cat(cap, "a.exr")
    return read.stdout == b"the second take", f"`cat` in the missed version: {why(read)}"


main(test)
