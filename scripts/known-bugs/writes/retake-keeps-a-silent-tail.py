#!/usr/bin/env python3
"""A job delivers 12 frames named `beauty.1001_v2.exr` and so on, and then a retake of 8. The last 4 of the old take
stay after the new ones. `put` exits with 0 and does not name them. The manual states this limit.
In the control the frame's number comes last before the extension."""

from harness import CONTROL, Studio, main, said


def test(s: Studio) -> tuple[bool, str]:
    name = "beauty_v2.%d.exr" if CONTROL else "beauty.%d_v2.exr"
    s.receiving()
    cap = s.writer()
    s.confirmed(cap, "out", {name % it: b"take 1, %d" % it for it in range(1001, 1013)})
    done = s.put(cap, "out", {name % it: b"take 2, %d" % it for it in range(1001, 1009)})
    tail = s.newest("out/" + name % 1012)
    was_told = done.returncode or b"1012" in done.stdout + done.stderr or b"--trim" in done.stderr
    return bool(was_told or isinstance(tail, str)), f"frame 1012 is {tail!r}; `put`: {said(done)}"


main(test)
