#!/usr/bin/env python3
"""A sole owner's rebuild is refused if one file has the bytes that it had in an earlier build.

Each build removes the folder and makes it again. `--control` gives the third build new bytes.
"""

import shutil

from harness import CONTROL, Studio, fill, frames, main, why


def test(studio: Studio) -> tuple[bool, str]:
    show, codes = studio.top / "dist", []
    for setting in (b"off", b"on", b"auto" if CONTROL else b"off"):
        shutil.rmtree(show, ignore_errors=True)
        done = studio.share("peer-1", fill(show, frames("assets", 6) | {"setting": setting}))
        codes.append(done.returncode)
    return not any(codes), f"the builds exit with {codes}; the last: {why(done)}"


main(test)
