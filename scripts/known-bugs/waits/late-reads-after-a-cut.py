#!/usr/bin/env python3
"""All peers lose the grantors for 5 s. The reads that are due once that has healed must be timely."""

from harness import main

main('at_s = 4, for_s = 5, do = "cut", target = "grantors", from = "servers"', seconds=12)
