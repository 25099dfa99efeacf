#!/usr/bin/env python3
"""Two programs open another user's file before a watch with no lease has read the first one's event.

The kernel merges the two events. One writes half of the file, and the other closes it, which then
looks just like a save. The half must not be published. In the control the other does not close it.
"""

import os
import signal
from pathlib import Path

from harness import CONTROL, NO_LEASE, fill, main, need, until


def test(s):
    folder = fill(s.top / "show", {"cut.edl": b"first cut", "a.exr": b"a" * 900})
    s.ok("peer-1", "share", folder, "--name", "show")
    os.chown(folder / "cut.edl", 4321, 4321)
    line = s.line("peer-1", "share", folder, "--name", "show", "--watch")
    watch = s.spawn(NO_LEASE + line, "watch")
    need(until(30, lambda: "shared show" in s.log("watch")), "the watch did not start")
    cap, half = s.grant("peer-1", "--follow"), b"half of the second cut"

    def is_paused():
        threads = Path(f"/proc/{watch.pid}/task").glob("*/status")
        return all("State:\tT" in it.read_text() for it in threads)

    watch.send_signal(signal.SIGSTOP)
    need(until(10, is_paused), "the watch did not pause")
    with open(folder / "cut.edl", "r+b") as other, open(folder / "cut.edl", "r+b", 0) as writer:
        writer.write(half)
        if not CONTROL:
            other.close()
        watch.send_signal(signal.SIGCONT)
        until(25, lambda: s.cat(cap, "cut.edl").stdout == half)
        got = s.cat(cap, "cut.edl").stdout
    return got != half, f"while its writer has it open, a follower reads {got!r}"


main(test, peers=1)
