#!/usr/bin/env python3
"""`run` aborts under a limit on address space of about 1.2 GiB, although 0.5 GiB is enough for it.

Some schedulers hold a job to its memory with `ulimit -v`. The new allocator reserves 1 GiB if the limit allows
that, and the threads and buffers then do not fit beside it. `run` dies with "memory allocation failed", or
cannot start a thread. Release 0.7 does the same job under all of these limits.

The control sets limits that are too small for that reservation.
"""

import os
import resource
import subprocess

from harness import CONTROL, Studio, Verdict, main, why


def test(studio: Studio) -> Verdict:
    studio.show({"plate": os.urandom(64 << 20)})
    job = "--", "sh", "-c", 'cat "$COUNTDOWN_INPUT/plate" > /dev/null'
    run = studio.line("agent-1", "run", studio.grant("peer-1"), "--cache-mib", 32, *job)
    cores, failed = sorted(os.sched_getaffinity(0))[:4], {}
    for mib in range(600, 1001, 100) if CONTROL else range(1100, 1401, 25):

        def limit(mib: int = mib) -> None:
            os.sched_setaffinity(0, cores)
            resource.setrlimit(resource.RLIMIT_AS, (mib << 20, mib << 20))

        done = subprocess.run(run, capture_output=True, timeout=60, preexec_fn=limit)
        if done.returncode:
            failed[mib] = why(done)
    return (
        not failed,
        f"it failed under these limits in MiB: {list(failed)} {next(iter(failed.values()), '')}",
    )


main(test)
