#!/usr/bin/env python3
"""A job reads a plate, and its capability is revoked. Its cached blocks are dated back an hour.

Another job, which may not read the plate, then opens them. Control: the first has no disk cache.
"""

import os
import time

from harness import CONTROL, Studio, main


def test(s: Studio) -> tuple[bool, str]:
    s.show({"plate": os.urandom(4 << 20), "notes": b"take 1"})
    cap, disk = s.grant("peer-1"), 0 if CONTROL else "8GiB"
    read = "cksum $COUNTDOWN_INPUT/plate"
    s.ok("agent-1", "run", cap, "--disk-cache", disk, "--", "sh", "-c", read)
    s.ok("peer-1", "revoke", cap, "--wait")
    blocks = s.homes / "agent-1/cache/blocks"
    for block in blocks.glob("*"):
        os.utime(block, (time.time() - 3600,) * 2)
    other, look = s.grant("peer-1", "--path", "notes"), f"cat {blocks}/{'?' * 32} | wc -c"
    left = int(s.ok("agent-1", "run", other, "--", "sh", "-c", look))
    return not left, f"the other job read {left} encrypted bytes of the plate"


main(test)
