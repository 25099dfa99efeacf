#!/usr/bin/env python3
"""Four mirrors are cut off from the publisher, but not from each other. A follower reads a file that none of them has,
and that the publisher has overwritten. It must hear so without waiting at each mirror. The control has no mirrors.
"""

import time

from harness import CONTROL, fill, main, need, why

MIRRORS = [f"peer-{number}" for number in range(2, 6)]


def test(s):
    link = s.thin_link_to(MIRRORS)
    show = fill(s.top / "show", {"warm": b"x"})
    s.ok("peer-1", "share", show, "--name", "show")
    if not CONTROL:
        s.ok("peer-1", "mirror", "add", "show", "--to", *MIRRORS)
    cap = s.grant("peer-1", "--follow")
    link.rate = 0.001
    s.ok("peer-1", "share", fill(show, {"a.exr": b"first take"}), "--name", "show")
    fill(show, {"a.exr": b"second take"})
    waits = []
    for _ in range(2):
        start = time.monotonic()
        read = s.cat(cap, "a.exr")
        waits.append(time.monotonic() - start)
        need(read.returncode in (6, 7), why(read))
    # Any follower waits 2 s for a next version.
    return max(waits) < 4, f"the refusals took {waits[0]:.1f} and {waits[1]:.1f} s"


main(test, peers=5)
