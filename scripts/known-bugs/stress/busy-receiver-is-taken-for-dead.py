#!/usr/bin/env python3
"""The receiver's syncs take 200 ms, as on a busy disk. 150 jobs deliver 40 small frames each, and ten more come later.

All may wait, but each must be delivered. In the control only 15 jobs come first.
"""

from harness import *

FIRST, LATER = 15 if CONTROL else 150, 10


def test(s):
    s.receiver(mirror=False)
    with ThreadPoolExecutor(8) as pool:
        caps = list(pool.map(lambda it: s.writes("--path", f"renders/{it}"), range(FIRST + LATER)))
    frames = fill(s.top / "out", {f"f.{it:04}.exr": os.urandom(100) for it in range(40)})
    put = lambda it: s.timed(
        "agent-1", "put", caps[it], frames, "--path", f"renders/{it}", limit=200
    )
    tracer = slow_syncs(s, "peer-1", 200)
    with ThreadPoolExecutor(FIRST + LATER) as pool:
        jobs = [pool.submit(put, it) for it in range(FIRST)]
        for number in range(FIRST, FIRST + LATER):
            time.sleep(1)
            jobs.append(pool.submit(put, number))
        until(25, lambda: all(it.done() for it in jobs))
        tracer.terminate()
    failed = [it.result() for it in jobs if it.result()[0].returncode]
    saw = f"{len(failed)} of {len(jobs)} puts failed"
    return not failed, saw + "".join(
        f", one after {took} s with {why(it)}" for it, took in failed[-1:]
    )


main(test, peers=1, in_memory=True)
