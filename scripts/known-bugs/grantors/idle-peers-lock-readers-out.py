#!/usr/bin/env python3
"""Grantors that are nearly full refuse every reader for good, and close no idle connection.

The grantors may open 512 files. By docs/limits.md each then takes 425 connections, and a full one closes the
connection that has been idle longest. 400 peers run `serve`, and do nothing. From then on a reader gets exit 6,
and `status` says that the grantors have no majority, while a revocation is acknowledged at once.
The control leaves out the limit on files. It needs 4,000 threads, and takes about a minute.
"""

import time

from harness import need, until, why
from harness.by_hand import GRANTORS
from harness.machines import main

FILES, PEERS = 512, 400


def trial(site, control):
    for name in GRANTORS:
        site.prefix[name] = [] if control else ["prlimit", f"--nofile={FILES}:{FILES}"]
    site.studio()
    cap, spare = (
        site.ok("owner", "grant", "show", "--to", "reader", "--reads", 1000) for _ in range(2)
    )
    need(site.ok("reader", "cat", cap, "a") == "a", "the reader gets other bytes")
    site.serve_many(PEERS)

    began, reads = time.monotonic(), []
    is_served = until(
        40, lambda: reads.append(site.run("reader", "cat", cap, "a")) or not reads[-1].returncode
    )
    took, status = time.monotonic() - began, site.run("admin", "status")
    site.ok("admin", "revoke", spare)
    if is_served and len(reads) == 1 and not status.returncode:
        return (
            True,
            f"beside {PEERS} idle peers a read took {took:.1f} s, and `status` saw a majority",
        )
    refused = [it for it in reads if it.returncode]
    first = why(refused[0]) if refused else "none"
    return False, (
        f"{len(refused)} of {len(reads)} reads were refused in {took:.0f} s ({first}); "
        f"`status` gave {why(status)}, though a revocation was then acknowledged"
    )


main(trial)
