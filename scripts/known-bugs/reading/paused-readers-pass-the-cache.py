"""400 readers each begin a file through a gateway with `--cache-mib 32`, and pause.

The gateway may grow by the cache, and by the 32 KiB that the manual allows each reply.
With --control there are 4 readers.
"""

import os
import re
import socket
from pathlib import Path
from urllib.parse import urlparse

from harness import CONTROL, need, run

CACHE_MIB = 32
READERS = 4 if CONTROL else 400


def peak_mib(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024


def check(studio):
    studio.write("show", {"clip": os.urandom(2 << 20), "warm": "x"})
    names = [f"clip-{number}-a" for number in range(READERS)]
    for name in names:
        os.link("show/clip", f"show/{name}")
    studio.ok("peer-1", "countdown share show --name show")
    gateway, base = studio.gateway(f"{studio.follow()} --cache-mib {CACHE_MIB} --disk-cache 0")
    url = urlparse(base)

    def begin(name):
        reader = socket.create_connection((url.hostname, url.port), 30)
        reader.sendall(f"GET {url.path}{name} HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n".encode())
        need(b" 200 " in reader.recv(100), f"{name} was refused")
        return reader

    begin("warm").close()
    before = peak_mib(gateway)
    paused = [begin(name) for name in names]
    growth, allowed = peak_mib(gateway) - before, CACHE_MIB + len(paused) // 32
    return (
        growth <= allowed,
        f"the gateway grew by {growth} MiB from {before}, where {allowed} are allowed",
    )


run(check)
