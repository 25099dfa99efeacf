#!/usr/bin/env python3
"""A whole shot, `plate.0990.exr` to `plate.1010.exr`, lies beside a stray `plate.1.exr`. `ls --fold` ends
the shot at 999, and shows its other frames as a second sequence with "missing 2-999".

Control: no stray file.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    frames: Files = {f"plate.{it:04}.exr": b"%d" % it for it in range(990, 1011)}
    studio.share(frames | ({} if CONTROL else {"plate.1.exr": b"trial"}))
    rows = studio.ok("agent-1", "ls", studio.grant(), "--fold")
    return "plate.%04d.exr@990-1010" in rows and "missing" not in rows, f"ls printed {rows!r}"


main(test)
