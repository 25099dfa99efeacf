#!/usr/bin/env python3
"""A coroutine calls `start_transaction`, writes, and runs the blocking `end_transaction` through
`asyncio.to_thread`. That returns with no error, and delivers nothing. The coroutine's later writes are lost
too, and the job exits with 0 and a warning.

Control: the coroutine calls `end_transaction` itself.
"""

import asyncio

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate": b"plate"})
    fs, cap = studio.python(), studio.writer()

    async def job() -> None:
        fs.start_transaction()
        fs.pipe_file(f"{cap}/frame", b"frame")
        if CONTROL:
            fs.end_transaction()
        else:
            await asyncio.to_thread(fs.end_transaction)
        fs.pipe_file(f"{cap}/log", b"log")

    try:
        asyncio.run(job())
    except (ValueError, RuntimeError) as error:
        return not CONTROL, f"the job was told: {error}"
    got = [studio.published(it) for it in ("frame", "log")]
    return got == [b"frame", b"log"], f"no call raised, and a reader gets {got}"


main(test)
