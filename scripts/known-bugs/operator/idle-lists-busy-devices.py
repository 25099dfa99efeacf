#!/usr/bin/env python3
"""A spare grantor has waited for a while. Devices run commands, and a working grantor is then replaced by the spare.
`devices --idle` must not list those devices. In the control no grantor is removed."""

import time

from harness import GRANTORS, main, need

AGE = 15


def trial(s, control):
    devices = [f"node{n}" for n in range(16)]
    s.group([], devices)
    spare = s.grantor("g4")
    time.sleep(AGE + 1)
    leaving = next(it for it in GRANTORS if it != s.leader())
    began = time.monotonic()
    for name in devices:
        s.ok(name, "caps")
    s.ok("admin", "grantor", "add", spare)
    if not control:
        s.ok("admin", "grantor", "remove", s.endpoints[leaving].split("@")[0])
    listed = s.run("admin", "devices", "--idle", f"{AGE}s").stdout.split()
    took = time.monotonic() - began
    need(took < AGE, "the replacement was too slow")
    idle = [it for it in devices if it in listed]
    return (
        not idle,
        f"{len(idle)} of 16 devices that ran a command within {took:.1f} s are listed as idle for {AGE} s",
    )


main(trial)
