#!/usr/bin/env python3
"""Under `run --private`, a helper is killed while it has half a frame open, after the command has ended.

Control: the job has no private view.
"""

from harness import CONTROL, Studio, main

JOB = """exec > /dev/null 2>&1; cd $COUNTDOWN_OUTPUT; mkdir -p out
(exec 3> out/$0; echo half >&3; exec sleep 60) & helper=$!
until [ -s out/$0 ]; do sleep 0.05; done
(while kill -0 $$; do sleep 0.05; done; sleep 1; kill -KILL $helper) &"""
JOBS = 16


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    reads = s.ok("peer-1", "grant", "show", "--to", "agent-2", "--reads", 1000)
    line = ["run", reads, "--output", s.writer(), "--helper", "sleep", "--at", s.top / "at"]
    line += [] if CONTROL else ["--private"]
    codes = [s.run("agent-2", *line, "--", "bash", "-c", JOB, n).returncode for n in range(JOBS)]
    return 0 not in codes, f"{codes.count(0)} of {JOBS} jobs delivered half a frame, with exit 0"


main(test)
