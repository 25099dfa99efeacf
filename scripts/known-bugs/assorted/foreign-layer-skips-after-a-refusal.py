#!/usr/bin/env python3
"""A library's reader joins several reads of an open file, and one is refused. The program repeats
its call after a top-up, and gets bytes from further on.

Control: the count lasts.
"""

import contextlib
import os

from harness import CONTROL, Studio, main, need, until


def test(s: Studio) -> tuple[bool, str]:
    data = os.urandom(8 << 20)
    s.show({"cut": data})
    cap = s.count(99 if CONTROL else 3)
    with s.fsspec().open(f"countdown://{cap}/cut") as file:

        def read() -> bytes:
            return b"".join(iter(lambda: file.read(1 << 20), b""))

        def attempt() -> bytes | None:
            with contextlib.suppress(OSError):
                return read()

        if not (got := attempt()):
            s.ok("peer-1", "top-up", cap, "--reads", 99)
            got = need(until(20, attempt), "no read after the top-up")
    return got == data, f"{len(got)} of {len(data)} bytes"


main(test)
