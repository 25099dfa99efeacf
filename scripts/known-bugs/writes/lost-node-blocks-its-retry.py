#!/usr/bin/env python3
"""A node falls silent amid a file, as at a power cut. The repeat of that `put` must resume it.
In the control the first `put` is killed, so its connection closes.
"""

import os
import signal

from harness import CONTROL, main, need, until, why


def test(s):
    valve = s.behind_valve("peer-1")
    s.receiving()
    put = ("agent-2", "put", s.writer(), s.local(os.urandom(60 << 20)), "--path", "out/f")
    valve.rate = 5_000_000
    job = s.spawn(s.line(*put), "job")
    need(until(20, lambda: valve.slow_bytes > 3_000_000), "nothing is sent")
    job.send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    valve.open()
    done = s.run(*put)
    return done.returncode == 0, f"the repeat: {why(done)}"


main(test)
