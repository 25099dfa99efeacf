#!/usr/bin/env python3
"""A link is read 200 times a second. Then each sync of each grantor takes 700 ms.

docs/reserves.md: when the grantors' disks are slow, steady reads do not wait. The control delays syncs by 1 ms.
If that page comes to name the slowest disk that reserves cover, set DELAY_MS to that.
"""

import http.client
from urllib.parse import urlsplit

from harness import *

DELAY_MS, READERS, PERIOD = 1 if CONTROL else 700, 20, 0.1


def test(s):
    s.receiver(mirror=False)
    s.spawn(s.line("agent-2", "portal", "--listen", f"{s.ip}:8099"), "portal")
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
                slow_syncs(s, f"grantor-{number}", DELAY_MS)
            slow, longest = measure(8, 8)
        finally:
            stop.set()
    need(calm > 0.7 * READERS / PERIOD, f"only {calm:.0f} reads a second in calm")
    saw = f"{calm:.0f} reads a second in calm, and {slow:.0f} with syncs of {DELAY_MS} ms"
    return slow > 0.7 * calm, f"{saw}; the longest took {longest:.2f} s"


main(test, peers=1, in_memory=True)
