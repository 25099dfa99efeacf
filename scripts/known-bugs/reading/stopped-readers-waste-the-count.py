"""Six gateways under one capability each have a reader that stops in the middle of a file.

Together they must waste at most a sixteenth of the count on blocks that nobody reads. With
--control there is one gateway.
"""

import os
from urllib.request import ProxyHandler, Request, build_opener

from harness import CONTROL, need, run, within

MIB = 1 << 20
COUNT = 192
BLOCKS_READ = 10
PROCESSES = 1 if CONTROL else 6


def check(studio):
    data = os.urandom(32 * MIB)
    studio.write("show", {"cut.mov": data})
    studio.ok("peer-1", "countdown share show --name show")
    cap = studio.follow(reads=COUNT)
    served = lambda: studio.json("agent-1", f"countdown show {cap}")["served"]
    http = build_opener(ProxyHandler({}))
    # The gateways stay up, so that a busy machine cannot end one before it has read ahead.
    for number in range(PROCESSES):
        _, url = studio.gateway(f"{cap} --disk-cache 0", f"gateway-{number}.log")
        for start in range(0, BLOCKS_READ * MIB, MIB):
            headers = {"Range": f"bytes={start}-{start + MIB - 1}"}
            with http.open(Request(f"{url}cut.mov", headers=headers), timeout=30) as reply:
                need(reply.read() == data[start : start + MIB], "wrong bytes")
    read = PROCESSES * BLOCKS_READ
    within(15, lambda: served() - read > COUNT // 16)
    wasted = served() - read
    need(wasted >= 0, "the reads were not reported")
    return (
        wasted <= COUNT // 16,
        f"{wasted} units of {COUNT} were wasted, and a sixteenth is {COUNT // 16}",
    )


run(check)
