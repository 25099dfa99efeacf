#!/usr/bin/env python3
"""A job reads `cam1.####.exr` and `cam2.####.exr` until a frame is missing. A new version lengthens `cam1`
and changes the edit list, and another program looks at the new frame. The job reads the new list, and
`unmount --check` exits with 0.

Control: it is `cam2` that grows.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    frames: Files = {f"cam{cam}.000{it}.exr": b"frame" for cam in (1, 2) for it in (1, 2, 3)}
    studio.share({"edit": b"three frames", **frames})
    mount = studio.mount(studio.grant("--follow"))
    for cam in 1, 2:
        number = 1
        while (frame := mount / f"cam{cam}.{number:04}.exr").exists():
            frame.read_bytes()
            number += 1
    added = f"cam{2 if CONTROL else 1}.0004.exr"
    studio.share({"edit": b"four frames", added: b"frame"})
    need(until(20, lambda: subprocess.call(["test", "-e", mount / added]) == 0), "no new version")
    need((mount / "edit").read_bytes() == b"four frames", "the old list")
    done = studio.run("agent-1", "unmount", mount, "--check")
    return done.returncode == 7, f"`unmount --check`: {why(done)}"


main(test)
