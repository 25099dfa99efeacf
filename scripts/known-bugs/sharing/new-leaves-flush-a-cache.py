#!/usr/bin/env python3
"""A holder asks an on-demand mirror for 22 files and hangs up, each time under a new child of its capability. That
must cause at most 16 fetches beyond what it pays. In the control it uses the one capability.
"""

import os

from harness import CONTROL, main, need, until

SIZE = 60_000


def test(s):
    link = s.behind_thin_link({f"{n}.exr": os.urandom(SIZE) for n in range(22)})
    cap = s.grant("peer-1", "--leaves", 30)
    for n in range(22):
        child = ["delegate", cap, "--to", "agent-1", "--reads", 1, "--pooled"]
        s.abandon_miss(link, cap if CONTROL else s.ok("agent-1", *child), f"{n}.exr")
    show = ["peer-1", "show", cap]
    need(until(20, lambda: not s.json(*show)["subtree_outstanding"]), "units stay out")
    paid = s.json(*show)["subtree_served"]
    fetched = s.cached_bytes() // SIZE
    return fetched <= paid + 16, f"the mirror fetched {fetched} files, and {paid} were paid for"


main(test, peers=2)
