#!/usr/bin/env python3
"""The servers are on-demand mirrors with empty caches, and run at a twentieth of their speed. Reads must be timely
from the fourth second.
"""

from harness.lab import STUDIO, main

COLD = (
    STUDIO.replace("count = 10,", "count = 10, on_demand_gib = 1,")
    .replace("[[100, 1]]", "[[3000, 1]]")
    .replace("copies = 6", "copies = 2")
)

main('do = "slow", target = "servers", value = 0.05', studio=COLD)
