#!/usr/bin/env python3
"""Inside `with fs.transaction`, a step calls `start_transaction`, writes a retake, and raises before its
`end_transaction`. The block catches the error and goes on. Its end delivers the failed retake over the
confirmed take.

Control: the step uses a `with` block.
"""

from contextlib import ExitStack, suppress

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate": b"plate"})
    fs, cap = studio.python(), studio.writer()
    fs.pipe_file(f"{cap}/frame", b"good")
    with fs.transaction, suppress(LookupError), ExitStack() as step:
        if CONTROL:
            step.enter_context(fs.transaction)
        else:
            fs.start_transaction()
        fs.pipe_file(f"{cap}/frame", b"bad")
        raise LookupError("the check failed")
    got = studio.published("frame")
    return got == b"good", f"after the failed step, a reader gets {got!r}"


main(test)
