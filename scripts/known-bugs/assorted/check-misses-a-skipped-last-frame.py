#!/usr/bin/env python3
"""A job lists three frames. A retake of five arrives, and another program lists it. The job reads
the first two frames of the retake, and `unmount --check` exits 0.

Control: no other program lists the retake.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    s.show(frames("shot", range(3)))
    mount = s.mounted(s.grant("peer-1", "--follow"))
    names = sorted((mount / "shot").iterdir())
    s.show({"retaken": b""} | dict.fromkeys(frames("shot", range(5)), b"retake"))
    need(until(20, lambda: (mount / "retaken").exists()), "no new version")
    need(CONTROL or until(20, lambda: len(os.listdir(mount / "shot")) == 5), "no retake")
    need(until(20, lambda: all(it.stat().st_size == 6 for it in names)), "old frames")
    for frame in names[:2]:
        frame.read_bytes()
    done = s.run("agent-1", "unmount", mount, "--check")
    return done.returncode == 7, why(done)


main(test, peers=1)
