#!/usr/bin/env python3
"""A job reads a plate through `run`, and ends. A scheduler kills all of the job's processes, `purge-cache` among them.
The job's capability is revoked. Its blocks are to go within ten minutes of the reader's end, but nothing is left to delete them.
This takes 11 minutes. The control kills nothing."""

import os
import signal
from pathlib import Path

from harness import CONTROL, Studio, main, need, until


def test(s: Studio) -> tuple[bool, str]:
    def cached() -> int:
        return sum(
            it.stat().st_blocks * 512
            for it in (s.homes / "agent-1/cache/blocks").rglob("*")
            if it.is_file()
        )

    def purgers() -> list[int]:
        lines = Path("/proc").glob("[0-9]*/cmdline")
        return [int(it.parent.name) for it in lines if b"purge-cache" in it.read_bytes()]

    s.show({"plate": os.urandom(4 << 20)})
    cap = s.grant("peer-1")
    s.ok("agent-1", "run", cap, "--at", s.top / "at", "--", "cp", s.top / "at/plate", "/dev/null")
    need(cached() > 3 << 20 and until(5, purgers), "nothing was cached, or no purger runs")
    for process in [] if CONTROL else purgers():
        os.kill(process, signal.SIGKILL)
    s.ok("peer-1", "revoke", cap, "--wait")
    until(630, lambda: cached() < 1 << 20, 5)
    return cached() < 1 << 20, f"{cached() >> 20} MiB of blocks are left"


main(test)
