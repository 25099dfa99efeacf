#!/usr/bin/env python3
"""Inside `with fs.transaction as t`, a job commits a batch with `t.complete()` and goes on with `t.start()`.
The end of the block does not deliver the last batch, and writes after the block are lost too. The job exits
with 0.

Control: the block commits nothing before its end.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate": b"plate"})
    fs, cap = studio.python(), studio.writer()
    try:
        with fs.transaction as transaction:
            fs.pipe_file(f"{cap}/first", b"take")
            if not CONTROL:
                transaction.complete()
                transaction.start()
            fs.pipe_file(f"{cap}/second", b"take")
    except (ValueError, RuntimeError, AttributeError) as error:
        return not CONTROL, f"the job was told: {error}"
    fs.pipe_file(f"{cap}/after", b"take")
    lost = [it for it in ("first", "second", "after") if studio.published(it) is None]
    return not lost, f"no call raised, and the share lacks {lost}"


main(test)
