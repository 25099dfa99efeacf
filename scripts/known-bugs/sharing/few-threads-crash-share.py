#!/usr/bin/env python3
"""`share` may start only a few threads. It must publish or name the limit, and never panic. The control has plenty."""

import os
import random
import subprocess

from harness import CONTROL, fill, main, need, why


def test(s):
    # The limit counts all threads of a user, and does not bind root.
    user = ["setpriv", f"--ruid={random.randrange(1 << 24, 1 << 25)}"]
    user += ["--bounding-set=-sys_admin,-sys_resource"]
    # As on a machine with 32 cores. The pool of a small one can fit within the limit.
    os.environ["RAYON_NUM_THREADS"] = "32"
    for threads in [1000] if CONTROL else range(3, 17):
        show = fill(s.top / "show", {f"{threads}.exr": os.urandom(3_000_000)})
        share = s.line("peer-1", "share", show, "--name", "show")
        done = subprocess.run(
            ["prlimit", f"--nproc={threads}", *user, *share], capture_output=True, timeout=30
        )
        if b"panicked" in done.stderr:
            return False, f"with {threads} threads it panicked: {why(done)}"
        need(done.returncode == 0 or b"too few threads" in done.stderr, why(done))
    return True, "it never panicked"


main(test, peers=1)
