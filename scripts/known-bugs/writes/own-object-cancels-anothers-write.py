#!/usr/bin/env python3
"""A transaction has an object of its own, by `skip_instance_cache`. Its failure deletes a file that was
written meanwhile by URL. The control writes through an object that was looked up before the block."""

from harness import CONTROL, Studio, main, why

JOB = """
import contextlib
own = fsspec.filesystem("countdown", skip_instance_cache=True)
writer = fs if sys.argv[2] == "True" else fsspec
with contextlib.suppress(LookupError), own.transaction:
    with writer.open(f"countdown://{sys.argv[1]}/out/f", "wb") as file:
        file.write(b"take")
    raise LookupError
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    done = s.run_python(JOB, s.writer(), CONTROL)
    got = s.newest("out/f")
    return got == b"take", f"the job: {why(done)}; a reader gets {got!r}"


main(test)
