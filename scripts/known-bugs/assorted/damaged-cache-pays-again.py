#!/usr/bin/env python3
"""A gateway gives a file that fits its memory. The device's cached blocks are cut short, and it is asked again.

Control: they are deleted.
"""

import os
import subprocess

from harness import CONTROL, Studio, main, need


def test(s: Studio) -> tuple[bool, str]:
    movie = os.urandom(48 << 20)
    s.show({"movie": movie})
    curl = ["curl", "-s", f"{s.gateway(s.count(60), '--cache-mib', 256).rstrip('/')}/movie"]
    need(subprocess.run(curl, capture_output=True).stdout == movie, "no first read")
    for block in (s.homes / "agent-1/cache/blocks").glob("?" * 32):
        block.unlink() if CONTROL else os.truncate(block, 0)
    again = subprocess.run(curl, capture_output=True).stdout
    return again == movie, f"the second read gave {len(again) >> 20} of 48 MiB"


main(test, in_memory=True)
