#!/usr/bin/env python3
"""A revocation must not wait behind a crowd at grantors whose threads share one core.

The crowd repeats a device's first packet. The control has no crowd."""

import contextlib
import multiprocessing
import os
import resource
import socket
import time
from collections import deque
from pathlib import Path

from harness import main, said

CALLERS = 12_000
SECONDS = 10


def first_packet(s):
    with socket.create_server((s.ip, 0)) as server:
        key = s.endpoints["g1"].split("@")[0]
        s.spawn("admin", "grantor", "locate", f"{key}@{s.ip}:{server.getsockname()[1]}")
        server.settimeout(20)
        return server.accept()[0].recv(1 << 16)


def crowd(endpoint, hello):
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    host, port = endpoint.split("@")[1].split(":")
    callers, end = deque(maxlen=min(CALLERS, most - 100)), time.monotonic() + SECONDS
    while time.monotonic() < end:
        with contextlib.suppress(OSError):
            caller = socket.socket()
            caller.setblocking(False)
            caller.connect_ex((host, int(port)))
            caller.send(hello)
            callers.append(caller)


def trial(s, control):
    s.env["TOKIO_WORKER_THREADS"] = "32"
    s.members("job", "nas")
    s.share("nas", "reel", {"f": "x"})
    cap, hello = s.ok("nas", "grant", "reel", "--to", "job", "--reads", 9), first_packet(s)
    for core, name in zip(sorted(os.sched_getaffinity(0)), s.endpoints, strict=False):
        for thread in Path(f"/proc/{s.running[name].pid}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), [core])
    for endpoint in [] if control else s.endpoints.values():
        multiprocessing.Process(target=crowd, args=(endpoint, hello), daemon=True).start()
    time.sleep(1.5)
    began = time.monotonic()
    done = s.run("nas", "revoke", cap)
    took = time.monotonic() - began
    return done.returncode == 0 and took < 0.5, f"`revoke` took {took:.1f} s, {said(done)}"


main(trial)
