#!/usr/bin/env python3
"""A Python job reads frames 1-3 by a share's name, under a plain grant. Its node gets the next job's, of frames 4-6.

The first grant is live and has units, so the running job is still to find its own frames.

Control: the next grant is of another shot.
"""

import time

from harness import CONTROL, Studio, Verdict, frames, main, need


def test(s: Studio) -> Verdict:
    s.show(frames("sh010", range(1, 7)) | frames("sh020", range(1, 7)))
    s.grant("peer-1", "--path", "sh010/f.####.exr@1-3")
    fs = s.fsspec().filesystem("countdown")
    need(len(fs.glob("show/sh010/*.exr")) == 3, "the frames are not listed")
    s.grant("peer-1", "--path", f"{'sh020' if CONTROL else 'sh010'}/f.####.exr@4-6")
    time.sleep(2)
    try:
        names = fs.glob("show/sh010/*.exr")
    except ValueError as error:
        return False, f"`glob` of its own shot: {error!r}"
    return len(names) >= 3, f"{len(names)} frames are listed"


main(test)
