#!/usr/bin/env python3
"""Forty connections to a grantor's metrics port say nothing, as those of a stalled monitor do. `/health` must still
answer. In the control there are eight."""

import socket
import time
import urllib.request

from harness import main


def trial(s, control):
    address = s.address()
    s.ok(
        "admin",
        "grantor",
        "init",
        s.grantor("g1", "--metrics", address),
        s.grantor("g2"),
        s.grantor("g3"),
    )
    time.sleep(1)
    silent = [socket.create_connection(address.split(":")) for _ in range(8 if control else 40)]
    try:
        answer = urllib.request.urlopen(f"http://{address}/health", timeout=15).status
    except OSError as error:
        answer = error
    return answer == 200, f"beside {len(silent)} silent connections, /health gives: {answer}"


main(trial)
