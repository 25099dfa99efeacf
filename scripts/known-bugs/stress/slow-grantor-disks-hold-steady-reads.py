#!/usr/bin/env python3
"""A link is read 200 times a second. Then each sync of each grantor takes 700 ms.

docs/reserves.md: when the grantors' disks are slow, steady reads do not wait. The control delays syncs by 1 ms.
If that page comes to name the slowest disk that reserves cover, set DELAY_MS to that.
"""

import http.client
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from harness import CONTROL, IP, main, need, until

DELAY_MS, READERS, PERIOD = 1 if CONTROL else 700, 20, 0.1
SYNCS = "fsync,fdatasync,syncfs"


def test(s):
    s.show({"plate": b"plate"})
    s.spawn(s.line("agent-2", "portal", "--listen", f"{IP}:8099"), "portal")
    need(until(10, lambda: "http://" in s.log("portal")), "no portal")
    url = urlsplit(s.ok("peer-1", "link", "show", "--portal", "agent-2", "--reads", 10**8))
    reads, stop = [], threading.Event()

    def read(number):
        connection = http.client.HTTPConnection(url.netloc, timeout=20)
        pause = number * PERIOD / READERS
        while not stop.wait(pause):
            began = time.monotonic()
            connection.request(
                "GET", url.path.rstrip("/") + "/plate", headers={"Range": "bytes=0-1"}
            )
            reply = connection.getresponse()
            reads.append((reply.read() == b"pl", time.monotonic() - began))
            pause = max(0, began + PERIOD - time.monotonic())

    def measure(after, seconds):
        time.sleep(after)
        reads.clear()
        time.sleep(seconds)
        served = [took for is_served, took in reads[:] if is_served]
        return len(served) / seconds, max(served, default=0)

    with ThreadPoolExecutor(READERS) as pool:
        try:
            pool.map(read, range(READERS))
            calm, _ = measure(3, 3)
            for number in 1, 2, 3:
                fault = f"{SYNCS}:delay_enter={DELAY_MS * 1000}"
                s.inject(f"grantor-{number}", fault, "-e", f"trace={SYNCS}", "-o", "/dev/null")
            slow, longest = measure(8, 8)
        finally:
            stop.set()
    need(calm > 0.7 * READERS / PERIOD, f"only {calm:.0f} reads a second in calm")
    saw = f"{calm:.0f} reads a second in calm, and {slow:.0f} with syncs of {DELAY_MS} ms"
    return slow > 0.7 * calm, f"{saw}; the longest took {longest:.2f} s"


main(test, in_memory=True)
