#!/usr/bin/env python3
"""Two disks of three grantors hang: a peer's /health must not be 200 while its reads are refused.

Needs root, for loop devices in a mount namespace of its own."""

import os
import subprocess
import sys
import time
import urllib.error
import urllib.request

from harness import SetUpFailed, main

if "IN_OWN_NAMESPACE" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-m", sys.executable, *sys.argv],
        os.environ | {"IN_OWN_NAMESPACE": "1"},
    )
GRANTORS = ("g1", "g2", "g3")


def health(address):
    try:
        return (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://{address}/health", timeout=12)
            .status
        )
    except urllib.error.HTTPError as refusal:
        return refusal.code
    except OSError:
        return "no answer"


def freeze(s, name, option="-f"):
    return subprocess.call(["fsfreeze", option, s.home(name)], stderr=subprocess.DEVNULL)


def peers_health(s, control, followers):
    metrics = s.address()
    s.join("reader")
    s.serve("admin", "--metrics", metrics)
    s.ok("admin", "share", s.write("src", {"a": "text"}), "--name", "reel")
    caps = [s.ok("admin", "grant", "reel", "--to", "reader", "--reads", 10) for _ in range(3)]
    for name in followers[: 1 if control else 2]:
        freeze(s, name)
    seen = [(s.run("reader", "cat", cap, "a").returncode, health(metrics)) for cap in caps]
    status = s.run("admin", "status").returncode
    return seen[-1] in (
        (0, 200),
        (6, 503),
    ), f"exit code of a read, and the peer's /health: {seen}; `status` exits {status}"


def trial(s, control):
    try:
        for name in GRANTORS:
            image = s.root / f"{name}.img"
            s.home(name).mkdir()
            for step in (
                ["truncate", "-s", "100M", image],
                ["mkfs.ext4", "-q", image],
                ["mount", "-o", "loop", image, s.home(name)],
            ):
                if subprocess.call(step):
                    raise SetUpFailed(f"{step[0]} failed")
        s.found(GRANTORS)
        time.sleep(2)
        leader = s.leader()
        return peers_health(s, control, [name for name in GRANTORS if name != leader])
    finally:
        for name in filter(lambda name: os.path.ismount(s.home(name)), GRANTORS):
            freeze(s, name, "-u")
            subprocess.call(["umount", "-l", s.home(name)])


main(trial)
