#!/usr/bin/env python3
"""One lost packet passes for a crowded link, so a read from a silent peer waits for over 30 s.

The only peer is frozen. The network is idle, but drops the reader's first packet to that peer. TCP sends
it again after a second, and the peer's kernel answers. The reader takes that second for a full queue,
and excuses the peer for 30 s. `cat` should fail about 10 s after its last progress.

`--control` drops no packet.
"""

import signal
import subprocess
import threading
import time

from harness import need, why
from harness.by_hand import Site, main

LIMIT_S = 15


def nft(rules: str) -> None:
    need(not subprocess.run(["nft", "-f", "-"], input=rules, text=True).returncode, "`nft` failed")


def trial(site: Site, control: bool) -> tuple[bool, str]:
    site.group(["nas"])
    site.write("show", {"plate": "plate"})
    site.shared("nas", "show")
    cap = site.ok("nas", "grant", "show", "--to", "reader", "--reads", 100)
    site.ok("reader", "cat", cap, "plate")

    site.running["nas"].send_signal(signal.SIGSTOP)
    if not control:
        port = site.words["nas"][-1].split(":")[1]
        chain = f"chain in {{ type filter hook input priority 0; tcp dport {port} drop; }}"
        nft(f"table inet loss {{ {chain}; }}")
        threading.Timer(0.7, nft, ["delete table inet loss"]).start()
    began = time.monotonic()
    read = site.run("reader", "cat", cap, "plate")
    took = time.monotonic() - began
    site.running["nas"].send_signal(signal.SIGCONT)
    return took < LIMIT_S, f"the read ended after {took:.0f} s, with {why(read)}"


main(trial)
