#!/usr/bin/env python3
"""Forty tools list one folder of 50,000 frames at a gateway that has 32 MiB of cache, and are slow to take the reply.

Each reply is built whole, and is counted against no bound. The gateway takes over ten times its cache.

Control: they ask one after another.
"""

import socket
from pathlib import Path
from urllib.parse import urlsplit

from harness import CONTROL, Studio, Verdict, frames, main

TOOLS, CACHE_MIB = 40, 32


def peak_mib(process: int) -> int:
    return int(Path(f"/proc/{process}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10


def test(s: Studio) -> Verdict:
    def list_slowly() -> socket.socket:
        tool = socket.create_connection((url.hostname, url.port))
        tool.sendall(f"GET {url.path}sh010 HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
        tool.recv(1)
        return tool

    s.show(frames("sh010", range(50_000)))
    url = urlsplit(s.gateway(s.grant("peer-1"), "--cache-mib", CACHE_MIB))
    gateway = s.started[-1].pid
    list_slowly().close()
    before, tools = peak_mib(gateway), []
    for _ in range(TOOLS):
        tools.append(list_slowly())
        if CONTROL:
            tools.pop().close()
    grown = peak_mib(gateway) - before
    return grown < 4 * CACHE_MIB, f"{TOOLS} listings add {grown} MiB to the {before} MiB of one"


main(test, in_memory=True)
