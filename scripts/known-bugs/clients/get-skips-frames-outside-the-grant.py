#!/usr/bin/env python3
"""`get --path` asks for frames 1001-1010, of which only 1001-1005 are granted. It exits 0 with five
frames and no note. It exits 3 if the same frames are named one by one.

Control: all ten are granted.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({f"sh010/plate.{it}.exr": b"%d" % it for it in range(1001, 1011)})
    cap = studio.grant("--path", f"sh010/plate.####.exr@1001-{1010 if CONTROL else 1005}")
    done = studio.run(
        "agent-1", "get", cap, studio.top / "copy", "--path", "sh010/plate.####.exr@1001-1010"
    )
    frames = len(list(studio.top.glob("copy/sh010/*.exr")))
    was_told = bool(done.returncode or done.stderr) and not CONTROL
    return frames == 10 or was_told, f"get brought {frames} of 10 frames: {why(done)}"


main(test)
