#!/usr/bin/env python3
"""A job of one thread starts a transaction, and ends it in a coroutine that looks the filesystem up
again. The end returns, and nothing is delivered. The control ends it through the first object."""

from harness import CONTROL, Studio, main, why

JOB = """
import asyncio
async def finish():
    (fs if sys.argv[2] == "True" else fsspec.filesystem("countdown")).end_transaction()
fs.start_transaction()
fs.pipe_file(f"{sys.argv[1]}/out/f", b"take")
asyncio.run(finish())
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    done = s.run_python(JOB, s.writer(), CONTROL)
    got = s.newest("out/f")
    return got == b"take", f"the job: {why(done)}; a reader gets {got!r}"


main(test)
