#!/usr/bin/env python3
"""The owner deletes a take of 2,000 frames, and has not yet shared that. A job delivers the take anew.

docs/writes.md says that those names stay taken. The refusal must not take many times as long as a delivery.
In the control the owner shares the deletion first.
"""

from harness import *

FRAMES, PATIENCE = int(os.environ.get("FRAMES", 2000)), int(os.environ.get("PATIENCE", 30))


def test(s):
    show = s.receiver({"plates/a": bytes(1 << 20)}, mirror=False)
    take = lambda: fill(s.top / "out", {f"f.{it:05}.exr": os.urandom(20) for it in range(FRAMES)})
    first, delivery = s.timed("agent-1", "put", s.writes(), take(), "--path", "renders/v001")
    need(first.returncode == 0, why(first))
    for frame in (show / "renders/v001").iterdir():
        frame.unlink()
    if CONTROL:
        s.ok("peer-1", "share", show, "--name", "show", "--allow-shrink")
    done, took = s.timed(
        "agent-1",
        "put",
        s.writes(),
        take(),
        "--path",
        "renders/v001",
        limit=5 * delivery + PATIENCE,
    )
    saw = f"the first take took {delivery} s, and the second {took} s: {why(done)}"
    return done.returncode in ([0] if CONTROL else [0, 2]) and took < 5 * delivery + 10, saw


main(test, peers=1, in_memory=True)
