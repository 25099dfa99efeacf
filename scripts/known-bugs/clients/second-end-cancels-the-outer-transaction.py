#!/usr/bin/env python3
"""A function starts a transaction, completes it, and calls `complete(commit=False)` in its `finally`. Inside
a caller's `with fs.transaction`, that discards all that the block has written. The block ends with no error
or warning.

Control: the function has no `finally`.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate": b"plate"})
    fs, cap = studio.python(), studio.writer()

    def save(name: str) -> None:
        own = fs.start_transaction()
        try:
            fs.pipe_file(f"{cap}/{name}", b"take")
            own.complete()
        finally:
            if not CONTROL:
                own.complete(commit=False)

    try:
        with fs.transaction:
            fs.pipe_file(f"{cap}/frame", b"take")
            save("log")
    except (ValueError, RuntimeError, AttributeError) as error:
        return not CONTROL, f"the job was told: {error}"
    lost = [it for it in ("frame", "log") if studio.published(it) is None]
    return not lost, f"the block ended cleanly, and the share lacks {lost}"


main(test)
