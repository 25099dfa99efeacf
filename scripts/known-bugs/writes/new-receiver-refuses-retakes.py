#!/usr/bin/env python3
"""Another owner, with a current copy, takes over the receiving. A writer's retake of its own file must be accepted.
In the control the first owner starts receiving again.
"""

from harness import CONTROL, main, why


def test(s):
    folder, cap = s.receiving(), s.writer()
    s.confirmed(cap, "out/f", b"take 1")
    copy = s.second_owner()
    s.ok("peer-1", "receive", "show", "--stop")
    s.ok(
        "peer-1" if CONTROL else "peer-2",
        "receive",
        "show",
        "--folder",
        folder if CONTROL else copy,
    )
    done = s.put(cap, "out/f", b"take 2")
    return done.returncode == 0, f"the retake: {why(done)}"


main(test, peers=2)
