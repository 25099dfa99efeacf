#!/usr/bin/env python3
"""A context manager passes its own entry and exit on to `fs.transaction`. The exit raises `IndexError`, and
nothing is delivered.

Control: the class keeps the object that it entered.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate": b"plate"})
    fs, cap = studio.python(), studio.writer()

    class Job:
        def __enter__(self) -> None:
            self.entered = fs.transaction.__enter__()

        def __exit__(self, *error: object) -> None:
            (self.entered if CONTROL else fs.transaction).__exit__(*error)

    try:
        with Job():
            fs.pipe_file(f"{cap}/frame", b"frame")
    except IndexError as error:
        return False, f"the end of the block raises {error!r}"
    got = studio.published("frame")
    return got == b"frame", f"a reader gets {got!r}"


main(test)
