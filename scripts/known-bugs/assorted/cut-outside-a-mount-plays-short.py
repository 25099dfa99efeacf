#!/usr/bin/env python3
"""A folder outside a mount holds links to two shots in it. The count runs out between the shots.
`ffmpeg -xerror` plays the first, and exits 0.

Control: the count lasts.
"""

import subprocess

from harness import CONTROL, Studio, main, need, system, until


def test(s: Studio) -> tuple[bool, str]:
    for shot in "ab":
        (s.top / "show" / shot).mkdir(parents=True)
        make = "ffmpeg -v error -f lavfi -i testsrc=s=64x64:r=4:d=1"
        system(*make.split(), s.top / f"show/{shot}/%d.png")
    s.show({"spare/a": b"x"})
    cap, cut = s.count(999 if CONTROL else 20), s.top / "cut"
    mount = s.mounted(cap)
    cut.mkdir()
    for number in range(8):
        (cut / f"{number}.png").symlink_to(mount / "ab"[number // 4] / f"{number % 4 + 1}.png")
    for frame in (mount / "a").iterdir():
        frame.read_bytes()
    need(CONTROL or until(25, lambda: s.cat(cap, "spare/a").returncode == 5), "the count lasts")
    play = f"ffmpeg -nostdin -xerror -i {cut}/%d.png -f framemd5 -"
    done = subprocess.run(play.split(), capture_output=True, timeout=50)
    count = sum(not it.startswith(b"#") for it in done.stdout.splitlines())
    return count == 8 or done.returncode != 0, f"exit {done.returncode} with {count} of 8 frames"


main(test)
