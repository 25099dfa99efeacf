#!/usr/bin/env python3
"""An on-demand mirror's link to the publisher is thin, and the reader's is not. A read of 60 kB must not wait
the 3 s that the mirror's fetch takes. In the control no link is thin.
"""

import os
import time

from harness import CONTROL, main, need, until, why

LIMIT_S = 2


def test(s):
    files = {f"sh{number}/a.exr": os.urandom(60_000) for number in range(15)}
    link = s.behind_thin_link(files)
    # A reader leaves a mirror whose source looks silent, so the bytes must trickle evenly.
    link.rate, link.chunk = None if CONTROL else 20_000, 128
    waits = []
    for name, data in files.items():
        cap, sent, start = s.grant("peer-1"), link.sent, time.monotonic()
        # Without a length, `cat` asks for a whole block, which is a long read.
        read = s.run("agent-1", "cat", cap, name, "--length", len(data))
        waits.append(time.monotonic() - start)
        need(read.stdout == data, why(read))
        if waits[-1] >= LIMIT_S:
            break
        # A busy machine can interrupt the trickle. The next try waits for this fetch to end.
        until(10, lambda: link.sent - sent >= len(data))
    return waits[-1] < LIMIT_S, f"the reads took {', '.join(f'{it:.1f}' for it in waits)} s"


main(test, peers=2)
