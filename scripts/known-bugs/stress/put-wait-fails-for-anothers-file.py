#!/usr/bin/env python3
"""The mirror restarts. Meanwhile one job delivers a bad frame, and the owner deletes it, but has not yet shared.

Another job under the same grant of `renders` then runs `put --wait`. The mirror gets its frame, so it must
exit 0. In the control the owner leaves the bad frame.
"""

from harness import *


def test(s):
    show = s.receiver()
    cap, out = s.writes("--path", "renders"), fill(s.top / "out", {"bad": b"bad", "good": b"good"})
    s.stop("peer-2")
    s.ok("agent-1", "put", cap, out / "bad", "--path", "renders/sh010/f.1001.exr")
    if not CONTROL:
        (show / "renders/sh010/f.1001.exr").unlink()
    s.start("peer-2")
    done, seconds = s.timed(
        "agent-1", "put", cap, out / "good", "--path", "renders/sh020/f.1001.exr", "--wait"
    )
    copy = s.homes / "peer-2/mirrors/show/newest/renders/sh020/f.1001.exr"
    need(until(5, copy.exists) and copy.read_bytes() == b"good", "the mirror lacks the frame")
    return (
        done.returncode == 0,
        f"the mirror has the job's frame; after {seconds} s its put gave {why(done)}",
    )


main(test, peers=2)
