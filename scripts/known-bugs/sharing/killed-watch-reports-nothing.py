#!/usr/bin/env python3
"""A watch is killed, and its folder changes. Either the change is published, or `status` must report the watch.

In the control the watch lives.
"""

from harness import CONTROL, fill, main, until


def test(s):
    folder = fill(s.top / "show", {"a": b"day 1"})
    watch = s.watch("peer-1", folder)
    cap = s.grant("peer-1", "--follow")
    if not CONTROL:
        watch.kill()
        watch.wait()
    fill(folder, {"b": b"day 2"})
    is_published = lambda: s.cat(cap, "b").stdout == b"day 2"
    troubled = lambda: s.json("peer-1", "status")["troubled_watches"]
    is_right = until(15, lambda: is_published() or troubled())
    return is_right, f"published: {is_published()}; troubled watches: {troubled()}"


main(test, peers=1)
