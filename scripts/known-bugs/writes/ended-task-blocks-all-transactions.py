#!/usr/bin/env python3
"""An asyncio task fails after `start_transaction`. The retry, in a new task, cannot start a transaction
on that filesystem object. In the control the task fails before its start."""

from harness import CONTROL, Studio, main, why

JOB = """
import asyncio
async def job(fails):
    if not fails or sys.argv[2] == "False":
        fs.start_transaction()
    if fails:
        raise OSError("the render failed")
    fs.pipe_file(f"{sys.argv[1]}/out/f", b"take")
    fs.end_transaction()
try:
    asyncio.run(job(True))
except OSError:
    asyncio.run(job(False))
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    done = s.run_python(JOB, s.writer(), CONTROL)
    got = s.newest("out/f")
    return got == b"take", f"the job: {why(done)}; a reader gets {got!r}"


main(test)
