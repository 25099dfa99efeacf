#!/usr/bin/env python3
"""An on-demand mirror's link to the publisher is thin, and the reader's is not. A read of 1 MB must not wait for the
mirror, which says for 25 s that it is still fetching. In the control no link is thin.
"""

import os
import time

from harness import CONTROL, main, need, why


def test(s):
    data = os.urandom(1_000_000)
    link = s.behind_thin_link({"a.exr": data})
    link.rate = None if CONTROL else 40_000
    cap, start = s.grant("peer-1"), time.monotonic()
    read = s.cat(cap, "a.exr")
    need(read.stdout == data, why(read))
    took = time.monotonic() - start
    return took < 10, f"the read took {took:.1f} s"


main(test, peers=2)
