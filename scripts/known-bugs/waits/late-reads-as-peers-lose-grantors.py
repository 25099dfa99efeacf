#!/usr/bin/env python3
"""Five of ten peers lose the grantors, twice. Reads must get to the others in time."""

from harness.lab import main

main(
    'at_s = 4, every_s = 3, until_s = 8, for_s = 1.5, do = "cut", target = "servers", pick = 5, from = "grantors"'
)
