"""A laptop serves through a relay, over an uplink of 1 Mbit/s with a queue of 1.5 s. Two readers fill that, and a third
asks for a small file. It must wait, and not be told that no peer is reachable. Control: the laptop can be dialled."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, main, need, until, why


def test(s):
    s.share({"plate": os.urandom(4 << 20), "notes.txt": b"notes"})
    caps = [s.grant() for _ in range(5)]
    s.far(None)
    laptop, s.there = s.there, []
    s.system(
        *laptop,
        "tc",
        "qdisc",
        "add",
        "dev",
        "far0",
        "root",
        "tbf",
        "rate",
        "1mbit",
        "burst",
        "8k",
        "latency",
        "1500ms",
    )
    if not CONTROL:
        out = f"type filter hook input priority 0; iifname near0 tcp dport != {{ {s.ports('grantor', 'relay')} }} drop"
        into = "type filter hook output priority 0; oifname near0 tcp flags == syn drop"
        s.system("nft", f"table inet router {{ chain up {{ {out}; }}; chain down {{ {into}; }}; }}")
    s.stop("peer-1")
    s.nodes["peer-1"]["command"] = laptop + s.line("peer-1", "serve", "--listen", "10.9.0.2:7401")
    s.start("peer-1")
    need(
        until(15, lambda: s.run("agent-1", "cat", caps[0], "notes.txt").stdout),
        "the laptop does not serve",
    )

    def read(cap, delay):
        time.sleep(delay)
        began = time.monotonic()
        return s.run("agent-1", "cat", cap, "notes.txt"), time.monotonic() - began

    for cap in caps[:2]:
        s.spawn(s.line("agent-1", "cat", cap, "plate"), "cat")
        time.sleep(1)
    for done, seconds in list(ThreadPoolExecutor().map(read, caps[2:], (1, 3, 5))):
        if done.stdout != b"notes":
            return False, f"`cat` ends after {seconds:.0f} s: {why(done)}"
    return True, "each `cat` worked"


main(test, relays=1, mounts=True)
