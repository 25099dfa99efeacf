#!/usr/bin/env python3
"""A gateway's home stalls for 8 s while a renderer reads tiles. The blocks that its disk cache would
have kept are paid for again, and `--passes 1` runs out.

Control: the stall lasts 2 s.
"""

import os
import shutil
import signal
import threading
import urllib.request

from harness import CONTROL, main, need, until

BLOCKS, TILE = 150, 200_000


def test(s):
    s.show({"texture": os.urandom(BLOCKS << 20)})
    home, disk = s.homes / "agent-1", s.top / "nas"
    need(shutil.which("bindfs"), "bindfs is not installed")
    home.rename(disk)
    home.mkdir()
    server = s.spawn(["bindfs", "-f", disk, home], "bindfs")
    need(until(10, home.is_mount), "no bindfs")
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--passes", 1)
    url = s.gateway(cap, "--cache-mib", 8) + "texture"
    starts = [(it << 20) + tile * 2 * TILE for tile in range(3) for it in reversed(range(BLOCKS))]
    for done, start in enumerate(starts):
        if done == 10:
            server.send_signal(signal.SIGSTOP)
            threading.Timer(2 if CONTROL else 8, server.send_signal, [signal.SIGCONT]).start()
        headers = {"Range": f"bytes={start}-{start + TILE - 1}", "Countdown-Resumes": "by-hash"}
        try:
            urllib.request.urlopen(urllib.request.Request(url, headers=headers)).read()
        except urllib.error.HTTPError as error:
            need(error.code == 403, f"status {error.code}")
            return False, f"the count ran out after {done} of {len(starts)} tiles"
    return True, "every tile was read"


main(test)
