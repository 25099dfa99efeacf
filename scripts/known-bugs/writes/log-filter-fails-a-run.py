#!/usr/bin/env python3
"""A job's background writer has its log piped through `grep`, which finds nothing and so exits with 1.
`run` delivers nothing, and exits with 1. The control pipes it through `cat`."""

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    reads, writes = s.grant("peer-1"), s.writer(to="agent-1")
    job = f"(sleep 2; printf whole > out/f) 2>&1 | {'cat' if CONTROL else 'grep ERROR'} &"
    script = f"cd $COUNTDOWN_OUTPUT; mkdir out; {job}"
    done = s.run("agent-1", "run", reads, "--output", writes, "--", "sh", "-c", script)
    return s.newest("out/f") == b"whole", f"`run`: {why(done)}"


main(test)
