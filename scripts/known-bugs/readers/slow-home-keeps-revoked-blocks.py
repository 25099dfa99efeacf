#!/usr/bin/env python3
"""A mount is reading while its home's disk is slow, and its capability is revoked.

The purge runs once, and blocks that were on their way to the disk arrive after it. They stay.

Control: the disk is quick.
"""

import os
import subprocess
import time

from harness import CONTROL, Studio, main, need, until


def test(s: Studio) -> tuple[bool, str]:
    def blocks() -> int:
        return sum(it.name != "tally" for it in (cache / "blocks").glob("*"))

    s.show({f"plate-{it}": os.urandom(16 << 20) for it in range(4)})
    cap, cache = s.grant("peer-1", "--follow"), s.homes / "agent-1/cache"
    place = s.mounted(cap)
    if not CONTROL:
        delay = "inject=pwrite64:delay_enter=300000"
        s.spawn(["strace", "-f", "-o", os.devnull, "-e", delay, "-p", s.started[-1].pid], "strace")
        s.await_words("strace", "attached")
    for number in range(4):
        subprocess.Popen(
            ["cat", place / f"plate-{number}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
    need(until(30, lambda: blocks() > 0, 0.01), "nothing is cached")
    s.ok("peer-1", "revoke", cap, "--wait")
    time.sleep(5)
    until(25, lambda: not blocks(), 1)
    return not blocks(), f"{blocks()} blocks stay in the device's cache after the revocation"


main(test)
