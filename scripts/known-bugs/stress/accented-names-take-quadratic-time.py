#!/usr/bin/env python3
"""A job delivers 1,000 frames named `scène.NNNN.exr`, into a new folder and then into one of 30,000.

The second must not cost the receiver many times the first. The control names them `scene.NNNN.exr`.
"""

from harness import *

STEM = "scene" if CONTROL else "scène"


def test(s):
    s.receiver({f"full/{STEM}.{it:06}.exr": b"" for it in range(30_000)}, mirror=False)
    cap, other = s.writes(), s.writes(to="agent-2")
    frames = fill(
        s.top / "out", {f"{STEM}.{it:06}.exr": b"%d" % it for it in range(50_000, 51_000)}
    )
    probe = Probe(s, "agent-2", "put", other, fill(s.top / "other", {"f": b"x"}), "--path", "other")
    costs = []
    for folder in "new", "full":
        before = s.use("peer-1")["cpu"]
        done, _ = s.timed("agent-1", "put", cap, frames, "--path", folder, limit=30)
        need(done.returncode in (0, 124), why(done))
        costs.append(s.use("peer-1")["cpu"] - before)
    saw = (
        f"1,000 frames took the receiver {costs[0]:.1f} s of processor time in a new folder, and "
        f"{costs[1]:.1f} s beside 30,000; another job's one frame took up to {probe.end()[0]} s"
    )
    return done.returncode == 0 and costs[1] < 4 * costs[0] + 3, saw


main(test, peers=1, in_memory=True)
