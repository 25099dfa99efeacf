#!/usr/bin/env python3
"""A job that reads 16 files at a time through an on-demand mirror keeps running out, and is topped up by two. That
must cause at most 16 fetches beyond what it pays. In the control it reads one at a time.
"""

import os
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from harness import CONTROL, main, need, until

SIZE = 60_000
# No file is beside another, so nothing is read ahead.
NAMES = [f"{os.urandom(6).hex()}x/f" for _ in range(128)]


def test(s):
    link = s.behind_thin_link({name: os.urandom(SIZE) for name in NAMES})
    link.rate = 2_000_000
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", 1)
    s.spawn(s.line("agent-1", "gateway", cap), "gateway")
    need(until(20, lambda: "http://" in s.log("gateway")), "no gateway")
    url = next(it for it in s.log("gateway").split() if it.startswith("http://")).rstrip("/")
    web = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def read(name):
        with suppress(urllib.error.HTTPError):
            web.open(f"{url}/{name}").read()

    with ThreadPoolExecutor(1 if CONTROL else 16) as threads:
        for at in range(0, len(NAMES), 16):
            list(threads.map(read, NAMES[at : at + 16]))
            s.ok("peer-1", "top-up", cap, "--reads", 2)
    units = s.json("peer-1", "show", cap)
    paid, fetched = units["served"] + units["outstanding"], s.cached_bytes() // SIZE
    return fetched <= paid + 16, f"the mirror fetched {fetched} files, and {paid} were paid for"


main(test, peers=2)
