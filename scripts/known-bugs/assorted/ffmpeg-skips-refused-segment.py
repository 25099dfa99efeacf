#!/usr/bin/env python3
"""With -xerror, ffmpeg reads HLS through a gateway whose count runs out. It must fail. The control has enough."""

import subprocess

from harness import CONTROL, main, system


def test(s):
    (s.top / "show").mkdir()
    make = "ffmpeg -v error -f lavfi -i testsrc=s=64x64:r=25:d=2 -c:v mpeg2video -g 5 -hls_time 0.2 -hls_list_size 0"
    system(*make.split(), s.top / "show/clip.m3u8")
    s.show({})
    url = s.gateway(s.count(999 if CONTROL else 3)) + "clip.m3u8"
    done = subprocess.run(
        f"ffmpeg -nostdin -xerror -i {url} -f framemd5 -".split(), capture_output=True, timeout=50
    )
    count = sum(not it.startswith(b"#") for it in done.stdout.splitlines())
    return count == 50 or (
        done.returncode and not CONTROL
    ), f"exit {done.returncode} with {count} of 50 frames"


main(test)
