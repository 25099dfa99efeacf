#!/usr/bin/env python3
"""A Python program reads frames 1-3 by a share's name. Its device is then granted frames 4-6 too.

Nothing is revoked or used up, so the program is still to list the shot and the share.

Control: the second grant is of another shot.
"""

import time

from harness import CONTROL, Studio, Verdict, frames, main


def test(s: Studio) -> Verdict:
    s.show(frames("sh010", range(1, 7)) | frames("sh020", range(1, 7)))
    s.grant("peer-1", "--follow", "--path", "sh010/f.####.exr@1-3")
    fs = s.fsspec().filesystem("countdown")
    fs.ls("show/sh010")
    s.grant("peer-1", "--follow", "--path", f"{'sh020' if CONTROL else 'sh010'}/f.####.exr@4-6")
    time.sleep(2)
    try:
        names, is_there = fs.glob("show/*/*.exr"), fs.exists("show/sh010/f.0009.exr")
    except PermissionError as error:
        return False, f"both grants are live, but: {error!r}"
    return len(names) >= 3 and not is_there, f"{len(names)} frames are listed"


main(test)
