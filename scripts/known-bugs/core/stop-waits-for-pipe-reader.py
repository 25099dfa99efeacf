#!/usr/bin/env python3
"""SIGTERM must end a peer whose read log is a pipe that has lost its reader.

In the control the reader stays."""

import os
import time

from harness import main, within


def trial(s, control):
    s.members("job", "nas")
    s.share("nas", "reel", {"f": "x"})
    os.mkfifo(pipe := s.root / "pipe")
    reader = os.open(pipe, os.O_RDWR)
    s.serve("nas", "--read-log", pipe)
    cap = s.ok("nas", "grant", "reel", "--to", "job", "--reads", 100)
    s.ok("job", "cat", cap, "f")
    if not control:
        os.close(reader)
    # The write that comes every second waits with the first count, so the second is left for the stop.
    s.ok("job", "cat", cap, "f")
    time.sleep(3)
    s.ok("job", "cat", cap, "f")
    s.running["nas"].terminate()
    has_ended = within(10, lambda: s.running["nas"].poll() is not None)
    return has_ended, f"10 s after SIGTERM the peer has ended: {has_ended}"


main(trial)
