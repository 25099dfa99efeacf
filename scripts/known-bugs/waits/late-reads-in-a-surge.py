#!/usr/bin/env python3
"""For two seconds the readers ask for 50 times as much. Reads must stay timely."""

from harness.lab import main

main('at_s = 4, for_s = 2, do = "surge", target = "render", value = 50')
