"""Two owners each receive a folder of one share, and nothing fails. Jobs that deliver together exit with 6.

`--control` has the jobs take turns.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, Done, Studio, Verdict, main, need, why


def test(s: Studio) -> Verdict:
    for owner, part in ("peer-1", "a"), ("peer-2", "b"):
        folder = s.folder(owner, {f"{part}/first": b"first"})
        s.ok(owner, "share", folder, "--name", "show", "--path", part)
        s.ok("peer-1", "owners", "show", "--add", "peer-2")
        s.ok(owner, "receive", "show", "--path", part)
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--writes", 10_000)
    frame = s.folder("job", {"frame": b"frame"}) / "frame"

    def put(number: int) -> Done:
        return s.run("agent-1", "put", cap, frame, "--path", f"{'ab'[number % 2]}/f.{number}")

    end, count = time.monotonic() + (8 if CONTROL else 20), 0
    with ThreadPoolExecutor(1 if CONTROL else 2) as jobs:
        while time.monotonic() < end:
            for done in list(jobs.map(put, [count, count + 1])):
                count += 1
                if done.returncode:
                    need("cannot publish now" in done.stderr, why(done))
                    return False, f"put number {count} gives {why(done)}"
    return True, f"all {count} puts succeeded"


main(test, peers=2, agents=1)
