#!/usr/bin/env python3
"""All peers lose the grantors for 5 s, under fast readers. The reads that are due once that has healed must be timely."""

from harness.lab import main

main(
    'at_s = 1, for_s = 11, do = "surge", target = "render", value = 3',
    'at_s = 4, for_s = 5, do = "cut", target = "grantors", from = "servers"',
    seconds=12,
)
