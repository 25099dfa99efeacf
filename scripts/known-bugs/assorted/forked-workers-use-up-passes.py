#!/usr/bin/env python3
"""Eight forked workers read each record of one file once between them, in a shuffled order, under
`--passes 2`.

Control: eight threads.
"""

import contextlib
import multiprocessing.pool
import os
import random

from harness import CONTROL, Studio, main

RECORD, RECORDS, WORKERS = 16 << 10, 4096, 8
DATA, ORDER = os.urandom(RECORD * RECORDS), random.sample(range(RECORDS), RECORDS)


def work(cap: str, worker: int) -> int:
    import fsspec

    count = 0
    with contextlib.suppress(PermissionError), fsspec.open(f"countdown://{cap}/train") as file:
        for at in ORDER[worker::WORKERS]:
            file.seek(at * RECORD)
            count += file.read(RECORD) == DATA[at * RECORD : (at + 1) * RECORD]
    return count


def test(s: Studio) -> tuple[bool, str]:
    s.show({"train": DATA})
    s.fsspec()
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--passes", 2)
    kind = multiprocessing.pool.ThreadPool if CONTROL else multiprocessing.get_context("fork").Pool
    with kind(WORKERS) as pool:
        count = sum(pool.starmap(work, [(cap, it) for it in range(WORKERS)], 1))
    return count == RECORDS, f"{count} of {RECORDS} records were read"


main(test)
