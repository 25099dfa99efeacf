#!/usr/bin/env python3
"""Another owner takes over the receiving in its own copy, while the first is off. A writer's retake
of its own file exits with 2. In the control the first still serves."""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    cap = s.writer()
    s.confirmed(cap, "out/f", b"take")
    copy = s.second_owner()
    (copy / "notes").write_bytes(b"peer-2 receives now")
    s.ok("peer-2", "share", copy, "--name", "show")
    s.ok("peer-1", "receive", "show", "--stop")
    s.ok("peer-2", "receive", "show", "--folder", copy)
    if not CONTROL:
        s.stop("peer-1")
    s.confirmed(cap, "out/g", b"another frame")
    done = s.put(cap, "out/f", b"retake")
    return done.returncode == 0, f"the retake: {why(done)}"


main(test, peers=2)
