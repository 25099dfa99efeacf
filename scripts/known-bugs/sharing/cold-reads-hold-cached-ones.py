#!/usr/bin/env python3
"""A peer with one core has 280 reads waiting for a disk of 20 MB/s. Another job's reads of a cached file must not wait
for that disk. In the control the disk is fast.
"""

import os
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, fill, main, need, until, why

MIB = 1 << 20
COLD_READS = 280
WEB = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def share_from_slow_disk(s):
    image, slow = fill(s.top / "back", {"image": b""}) / "image", s.top / "slow"
    os.truncate(image, 360 * MIB)
    s.system("mkfs.ext4", "-q", image)
    disk = s.mount(s.top / "disk", "-o", "loop", image)
    files = {"cold": os.urandom(MIB) * (COLD_READS + 1), "hot": b"hot"}
    s.ok("peer-1", "share", fill(disk / "show", files), "--name", "show")
    s.stop("peer-1")
    s.system("umount", disk)
    slow.mkdir()
    rate = "4000M" if CONTROL else "20M"
    s.spawn(["bindfs", "-f", f"--read-rate={rate}", image.parent, slow], "bindfs")
    s.mounts.insert(0, slow)
    need(until(10, (slow / "image").exists), "bindfs did not start")
    s.system("mount", "-o", "loop,ro", slow / "image", disk)
    s.nodes["peer-1"]["command"][:0] = ["taskset", "-c", max(os.sched_getaffinity(0))]
    s.start("peer-1")


def gateway(s, log):
    s.spawn(s.line("agent-1", "gateway", s.grant("peer-1")), log)
    need(until(20, lambda: "http://" in s.log(log)), "no gateway")
    return next(it for it in s.log(log).split() if it.startswith("http://")).rstrip("/")


def read_cold(url, place):
    headers = {"Range": f"bytes={place * MIB}-{(place + 1) * MIB - 1}"}
    WEB.open(urllib.request.Request(f"{url}/cold", headers=headers)).read()


def test(s):
    share_from_slow_disk(s)
    urls, cap, waits = [gateway(s, f"gateway-{n}") for n in range(8)], s.grant("peer-1"), []
    need(not (read := s.cat(cap, "hot")).returncode, why(read))
    for url in urls:
        read_cold(url, 0)
    with ThreadPoolExecutor(COLD_READS) as threads:
        cold = [threads.submit(read_cold, urls[n % 8], n + 1) for n in range(COLD_READS)]
        while not all(it.done() for it in cold):
            start = time.monotonic()
            s.cat(cap, "hot")
            waits.append(time.monotonic() - start)
    return max(waits) < 2, f"the slowest of {len(waits)} cached reads took {max(waits):.1f} s"


main(test, peers=1, mounts=True)
