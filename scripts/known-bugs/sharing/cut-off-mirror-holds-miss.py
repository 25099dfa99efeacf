#!/usr/bin/env python3
"""An on-demand mirror is cut off from the publisher, and its reader is not. A miss must not wait a second for the
mirror to give up. In the control nothing is cut.
"""

import time

from harness import CONTROL, main, need, why


def test(s):
    link = s.behind_thin_link({f"{n}.exr": bytes([n]) for n in range(5)})
    link.rate, cap, waits = None if CONTROL else 0.001, s.grant("peer-1"), []
    for n in range(5):
        start = time.monotonic()
        read = s.cat(cap, f"{n}.exr")
        waits.append(time.monotonic() - start)
        need(read.stdout == bytes([n]), why(read))
    return max(waits) < 0.9, f"the reads took {', '.join(f'{it:.2f}' for it in waits)} s"


main(test, peers=2)
