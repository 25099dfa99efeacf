#!/usr/bin/env python3
"""Peers stall briefly in the warm-up, which makes their readers patient. Then three of ten stop hearing anything.
Reads must get to the others in time.
"""

from harness import main

main(
    'at_s = 1.2, for_s = 0.12, do = "pause", target = "servers"',
    'at_s = 1.7, for_s = 0.2, do = "pause", target = "servers"',
    'at_s = 2.3, for_s = 0.35, do = "pause", target = "servers"',
    'at_s = 3.2, for_s = 2, do = "cut", target = "servers", pick = 3, from = "all", one_way = true',
    seconds=6,
)
