#!/usr/bin/env python3
"""A sole owner's two job folders each share a shot. The first then shares a retake of the second's.

It must not be refused. In the control the retake comes from a new folder.
"""

from harness import CONTROL, fill, main, why


def test(s):
    s.ok("peer-1", "share", fill(s.top / "show", {"a.exr": b"plate"}), "--name", "show")
    for worker, shot in [("one", "sh01"), ("two", "sh02")]:
        folder = fill(s.top / worker, {f"{shot}/f.exr": b"first"})
        s.ok("peer-1", "share", folder, "--name", "show", "--path", shot)
    folder = fill(s.top / ("three" if CONTROL else "one"), {"sh02/f.exr": b"retake"})
    done = s.run("peer-1", "share", folder, "--name", "show", "--path", "sh02")
    return done.returncode == 0, f"`share`: {why(done)}"


main(test, peers=1)
