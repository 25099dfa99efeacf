#!/usr/bin/env python3
"""Two jobs share one path with `run --private`. The wrapper of the first to end removes that folder, which looks empty.

Linux then detaches the other job's view. That job finds no more input, and its later output lands on the node's own
disk. `run` exits with 0, and delivers the frames from before. Without `--private`, the folder cannot be removed.

Control: the folder is not removed.
"""

import subprocess

from harness import CONTROL, Studio, frames, main, need, until

JOB = """
for number in 1 2 3 4; do
    mkdir -p "$COUNTDOWN_OUTPUT/out"
    if test -e "$COUNTDOWN_INPUT/sh010/f.000$number.exr"; then
        cp "$COUNTDOWN_INPUT/sh010/f.000$number.exr" "$COUNTDOWN_OUTPUT/out/"
    fi
    test $number != 2 || { touch "$1/halfway"; until test -e "$1/go-on"; do sleep 0.1; done; }
done
"""


def test(s: Studio) -> tuple[bool, str]:
    s.receiving()
    s.show(frames("sh010", range(1, 5)))
    cap, at = s.grant("peer-1"), s.top / "fixed-path"
    private = "run", cap, "--private", "--at", at
    words = *private, "--output", s.writer(to="agent-1"), "--", "sh", "-c", JOB, "job", s.top
    job = s.spawn(s.line("agent-1", *words), "job")
    need(until(20, (s.top / "halfway").exists), s.log("job"))

    s.ok("agent-1", *private, "--", "true")
    if not CONTROL:
        subprocess.run(["rmdir", at], capture_output=True)
    (s.top / "go-on").touch()
    code = job.wait(60)
    delivered = s.run("peer-1", "ls", "show", "out").stdout.split()
    need(not (CONTROL and code), s.log("job"))
    return bool(code) or len(
        delivered
    ) == 4, f"run exits {code}, with {len(delivered)} of 4 frames delivered"


main(test)
