#!/usr/bin/env python3
"""A job delivers 150,000 small files, which is under a sixth of the limit. Another job delivers one frame at a time.

The receiver judges, publishes and renames all those files in one turn. So the other job's `put`, which takes a tenth
of a second, waits for all of that. In the control the same files come in 50 deliveries.
"""

import itertools
import threading

from harness import CONTROL, fill, main, need, why
from harness.load import resident_mib, tally, timed

FILES, FOLDERS = 150_000, 50


def test(studio):
    studio.receiving()
    source = fill(studio.top / "tiles", {f"{n % FOLDERS}/t{n}": b"%d" % n for n in range(FILES)})
    large = studio.ok(
        "peer-1", "grant", "show", "--to", "agent-2", "--path", "tiles", "--writes", "1m"
    )
    small, puts, over = studio.writer(to="agent-1"), [], threading.Event()

    def other_job():
        for n in itertools.count():
            puts.append(
                timed(
                    studio.line(
                        "agent-1", "put", small, studio.local(b"%d" % n), "--path", f"out/{n}"
                    )
                )
            )
            if over.wait(0.3):
                return

    other = threading.Thread(target=other_job)
    other.start()
    for path in [f"tiles/{it}" for it in range(FOLDERS)] if CONTROL else ["tiles"]:
        done = timed(studio.line("agent-2", "put", large, source.parent / path, "--path", path))
        need(not done.returncode, f"`put`: {why(done)}")
    over.set()
    other.join()
    peak = resident_mib(studio.nodes["peer-1"]["pid"], "VmHWM")
    is_right = all(not it.returncode and it.seconds < 6 for it in puts)
    return is_right, f"the other job's puts: {tally(puts)}; the receiver took {peak} MiB"


main(test, in_memory=True)
