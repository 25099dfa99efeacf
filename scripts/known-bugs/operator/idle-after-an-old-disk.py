#!/usr/bin/env python3
"""Devices run commands. One grantor of three is then stopped cleanly, and comes back with an old copy of its home, as
from a machine's snapshot. `devices --idle` must not list those devices. In the control it keeps its disk."""

import shutil
import time

from harness import GRANTORS, main, need, within

AGE = 15


def trial(s, control):
    devices = [f"node{n}" for n in range(16)]
    s.group([], devices)
    old = next(it for it in GRANTORS if it != s.leader())
    s.stop(old)
    shutil.copytree(s.home(old), s.root / "snapshot")
    s.start(old)
    time.sleep(AGE + 1)
    began = time.monotonic()
    for name in devices:
        s.ok(name, "caps")
    s.stop(old)
    if not control:
        shutil.rmtree(s.home(old))
        (s.root / "snapshot").rename(s.home(old))
    s.start(old)
    need(within(8, lambda: s.states()[old]["state"] in ("leader", "follower")), "it did not rejoin")
    listed = s.run("admin", "devices", "--idle", f"{AGE}s").stdout.split()
    took = time.monotonic() - began
    need(took < AGE, "the restart was too slow")
    idle = [it for it in devices if it in listed]
    return (
        not idle,
        f"{len(idle)} of 16 devices that ran a command within {took:.1f} s are listed as idle for {AGE} s",
    )


main(trial)
