#!/usr/bin/env python3
"""A job's bad frames are reverted, and the job delivers good ones. In the control nobody reverts."""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    cap = s.writer("plates", "--overwrite")
    s.confirmed(cap, "plates", {"0": b"bad", "new": b"bad"}, "--replace", "--wait")
    if not CONTROL:
        s.ok("peer-1", "revert", "show", "--to", 1, "--delete")
    done = s.put(cap, "plates", {"0": b"good", "new": b"good"}, "--replace")
    return not done.returncode, f"the retake: {why(done)}"


main(test, peers=2)
