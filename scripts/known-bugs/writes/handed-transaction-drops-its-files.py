#!/usr/bin/env python3
"""A job starts a transaction and writes a file. A coroutine goes on with `with transaction:`, and
writes another. The job exits 0 with no warning, and the first file is never delivered.

Control: the block is in the caller that started it.
"""

from harness import CONTROL, Studio, main, need, why

JOB = """
import asyncio
transaction = fs.start_transaction()
fs.pipe_file(f"{sys.argv[1]}/out/first", b"first")
def finish():
    with transaction:
        fs.pipe_file(f"{sys.argv[1]}/out/last", b"last")
async def task():
    finish()
finish() if sys.argv[2] == "True" else asyncio.run(task())
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    done = s.run_python(JOB, s.writer(), CONTROL)
    need(done.returncode == 0 or b"transaction" in done.stderr, why(done))
    got = s.newest("out/first")
    return got == b"first" or b"out/first" in done.stderr, f"{why(done)}; a reader gets {got!r}"


main(test)
