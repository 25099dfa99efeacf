#!/usr/bin/env python3
"""The leader and a peer crash together, beside disks whose syncs take 20 ms. Reads must stay timely."""

from harness.lab import main

main(
    'at_s = 5, for_s = 1, do = "crash", target = "grantors", pick = 1, order = "busiest"',
    'at_s = 5, for_s = 4, do = "crash", target = "servers", pick = 1, order = "busiest"',
    sync_ms=20,
)
