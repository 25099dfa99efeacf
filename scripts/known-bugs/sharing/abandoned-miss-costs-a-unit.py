#!/usr/bin/env python3
"""Readers are killed while they wait for an on-demand mirror's fetches. None was served, so they must cost
nothing, and a later read must cost one unit. In the control none is killed.
"""

import os

from harness import CONTROL, main, need, until, why


def test(s):
    link = s.behind_thin_link({f"{n}.exr": os.urandom(60_000) for n in range(40)})
    cap = s.grant("peer-1")

    for n in range(0 if CONTROL else 20):
        s.abandon_miss(link, cap, f"{n}.exr")
    delivered = (s.top / "cat.log").stat().st_size // 60_000 if not CONTROL else 0
    for n in range(36, 40):
        read = s.cat(cap, f"{n}.exr")
        need(not read.returncode, why(read))
    need(until(20, lambda: not s.json("peer-1", "show", cap)["outstanding"]), "units stay out")
    paid = s.json("peer-1", "show", cap)["served"]
    return paid == delivered + 4, f"{delivered + 4} reads were served, and {paid} were charged"


main(test, peers=2)
