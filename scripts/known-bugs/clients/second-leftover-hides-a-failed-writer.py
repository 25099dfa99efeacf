#!/usr/bin/env python3
"""A command leaves two processes behind, which append to their output files for seconds. One fails halfway
with exit 1, and the other finishes. `run` delivers the half file, and exits with 0.

Control: the one that fails is the only leftover.
"""

from harness import *


def test(studio: Studio) -> Verdict:
    studio.share({"plate": b"plate"})
    rows = "for row in 1 2 3 4 5 6 7 8; do echo $row >> {}; sleep {}; done"
    job = f'cd "$COUNTDOWN_OUTPUT"; ({rows.format("left", 0.3)}; exit 1) &'
    if not CONTROL:
        job += f" ({rows.format('right', 0.7)}) &"
    done = studio.run(
        "agent-1", "run", studio.grant(), "--output", studio.writer(), "--", "sh", "-c", job
    )
    need(done.returncode == 0 or b"is kept" in done.stderr, why(done))
    got = studio.published("left")
    return got is None, f"{why(done)}; of the failed writer's file, a reader gets {got!r}"


main(test)
