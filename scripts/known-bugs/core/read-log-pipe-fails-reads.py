#!/usr/bin/env python3
"""A read log on a named pipe that its reader opens again and again must fail no read.

In the control the pipe is also held open."""

import os
import subprocess

from harness import main, said

FILES = 1500
ROUNDS = 10


def trial(s, control):
    s.members("job", "nas")
    s.share("nas", "reel", {f"d{n % 5}/f{n}": str(n) for n in range(FILES)})
    os.mkfifo(pipe := s.root / "pipe")
    if control:
        os.open(pipe, os.O_RDWR)
    loop = ["sh", "-c", 'while cat "$0"; do :; done', pipe]
    reader = subprocess.Popen(loop, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        s.serve("nas", "--read-log", pipe)
        for number in range(ROUNDS):
            cap = s.ok("nas", "grant", "reel", "--to", "job", "--reads", 2 * FILES).split()[0]
            done = s.run("job", "get", cap, s.root / f"copy{number}")
            if done.returncode:
                break
    finally:
        reader.kill()
        # The last `cat` waits for a writer.
        os.close(os.open(pipe, os.O_RDWR))
    return done.returncode == 0, f"get {number + 1}: {said(done)}"


main(trial)
