#!/usr/bin/env python3
"""The count runs out while ffprobe measures a sequence on a mount. It must fail, or be right. The control has enough."""

import subprocess

from harness import CONTROL, main, system


def test(s):
    (s.top / "show").mkdir()
    system(
        *["ffmpeg", "-v", "error", "-f", "lavfi", "-i", "testsrc=s=64x64:r=25:d=2"],
        s.top / "show/p.%04d.png",
    )
    s.show({})
    for reads in [999] if CONTROL else (1, 2, 3):
        words = ["ffprobe", "-v", "quiet", "-show_entries", "stream=duration_ts", "-of", "csv=p=0"]
        done = subprocess.run(
            [*words, s.mounted(s.count(reads)) / "p.%04d.png"], capture_output=True, timeout=50
        )
        if not done.returncode and done.stdout.strip() != b"50":
            return (
                False,
                f"ffprobe exited 0, and gave a length of {done.stdout.strip()!r} for 50 frames",
            )
    return True, "it failed, or was right"


main(test)
