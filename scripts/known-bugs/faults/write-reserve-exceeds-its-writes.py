#!/usr/bin/env python3
"""A receiver crashes while a job puts empty files. That forfeits about twice the units that the capability ever
used. The control's files have one byte each."""

import signal
import time

from harness import CONTROL, fill, main, need, until


def test(s):
    show = fill(s.top / "show", {"first": b"x"})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "receive", "show")
    job, crashes = fill(s.top / "job", {f"done-{n}": b"x" * CONTROL for n in range(800)}), []

    def pieces():
        return sum(it.is_file() and it.stat().st_size == 1 for it in show.rglob("*"))

    for turn in range(6):
        cap, folder, before = (
            s.ok("peer-1", "grant", "show", "--to", "agent-1", "--writes", 100000),
            show / f"job{turn}",
            pieces(),
        )
        put = s.spawn(s.line("agent-1", "put", cap, job, "--path", folder.name), "put")
        while len(list(folder.glob("*"))) < 160 and put.poll() is None:
            time.sleep(0.002)
        s.stop("peer-1", signal.SIGKILL)
        put.kill()
        used = 1 + len(list(folder.glob("*"))) + pieces() - before
        s.start("peer-1")
        need(
            until(10, lambda: not s.json("peer-1", "show", cap)["outstanding"]),
            "the crash was never settled",
        )
        crashes.append((used, s.json("peer-1", "show", cap)["forfeited"]))
    # Two windows more are allowed for writes that were waiting.
    return all(
        lost <= used + 128 for used, lost in crashes
    ), f"units ever used, and forfeited by one crash: {crashes}"


main(test, peers=1)
