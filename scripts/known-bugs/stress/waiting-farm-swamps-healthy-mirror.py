#!/usr/bin/env python3
"""Of two mirrors, one is off. 200 jobs each `put --wait` one small frame into `renders`, which has 50,000.

They must exit 6. The mirror that runs must not check all of `renders` for each.
In the control both mirrors run.
"""

from harness import *

JOBS, FILES = int(os.environ.get("JOBS", 200)), int(os.environ.get("FILES", 50_000))
MOST_GROWTH_MIB, MOST_SECONDS, STOP_AT_MIB = 500, 15, 6000


def test(s):
    frames = {
        f"renders/sh{it // 500:03}/v001/beauty.{it:06}.exr": b"%d" % it for it in range(FILES)
    }
    s.receiver(frames)
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-3")
    cap, frame = s.writes("--path", "renders"), fill(s.top / "out", {"f": b"new"}) / "f"
    if not CONTROL:
        s.stop("peer-3")
    before, began = s.use("peer-2"), time.monotonic()
    put = lambda it: s.line("agent-1", "put", cap, frame, "--path", f"renders/new/{it}", "--wait")
    jobs = [s.spawn(put(it), "jobs") for it in range(JOBS)]
    is_over = lambda: all(it.poll() is not None for it in jobs)
    until(60, lambda: is_over() or s.use("peer-2")["mib"] > STOP_AT_MIB)
    after, codes = s.use("peer-2"), [it.poll() for it in jobs]
    saw = (
        f"the running mirror went from {before['peak']} to {after['peak']} MiB, and took "
        f"{after['cpu'] - before['cpu']:.0f} s of processor time; after {time.monotonic() - began:.0f} s "
        f"{codes.count(0)} jobs had exited 0, {codes.count(6)} had exited 6, and {codes.count(None)} still waited"
    )
    is_answered = codes == [0 if CONTROL else 6] * JOBS
    is_cheap = (
        after["peak"] - before["peak"] < MOST_GROWTH_MIB
        and after["cpu"] - before["cpu"] < MOST_SECONDS
    )
    return is_answered and is_cheap, saw


main(test, in_memory=True)
