#!/usr/bin/env python3
"""All grantors lose power for a second. The reads that are due once they are started again must be timely."""

from harness.lab import main

main('at_s = 5, for_s = 1, do = "crash", target = "grantors"', seconds=9)
