#!/usr/bin/env python3
"""An on-demand mirror stalls while it fetches a file, and its reader turns to the publisher. That must send the file
only once. In the control the mirror does not stall.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, main, need, until, why

SIZE = 1_000_000


def test(s):
    data = os.urandom(SIZE)
    link = s.behind_thin_link({"a.exr": data})
    link.rate, link.sent, cap = 200_000, 0, s.grant("peer-1")
    with ThreadPoolExecutor() as threads:
        reading = threads.submit(s.cat, cap, "a.exr")
        need(until(20, lambda: link.sent > SIZE / 10), "no fetch began")
        if not CONTROL:
            s.signal("peer-2", signal.SIGSTOP)
        read = reading.result()
    s.signal("peer-2", signal.SIGCONT)
    need(read.stdout == data, why(read))
    return not until(
        8, lambda: link.sent > 1.5 * SIZE
    ), f"the publisher sent {link.sent} bytes of {SIZE}"


main(test, peers=2)
