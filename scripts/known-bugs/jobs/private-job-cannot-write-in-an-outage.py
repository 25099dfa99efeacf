#!/usr/bin/env python3
"""A private job has read all its input, and renders into a folder that its grant shows. The server is off for a while.

The overlay looks each new frame's name up in the input, and that asks a peer. So the job cannot create its own local
file, and the render is lost. The server is back long before the delivery.

Control: the job is not private.
"""

import time

from harness import CONTROL, Studio, Verdict, main, need, until

JOB = """
cat "$COUNTDOWN_INPUT/sh010/scene"
mkdir -p "$COUNTDOWN_OUTPUT/sh010/renders"
touch "$1/rendering"
until [ -e "$1/off" ]; do sleep 0.1; done
echo frame > "$COUNTDOWN_OUTPUT/sh010/renders/f.0002.exr"
until [ -e "$1/back" ]; do sleep 0.1; done
"""


def test(s: Studio) -> Verdict:
    s.receiving()
    s.show({"sh010/scene": b"scene", "sh010/renders/f.0001.exr": b"an earlier job's"})
    cap, output = s.grant("peer-1", "--path", "sh010"), s.writer("sh010/renders", to="agent-1")
    options = "--output", output, "--at", s.top / "at", *["--private"] * (not CONTROL)
    job = s.spawn(
        s.line("agent-1", "run", cap, *options, "--", "sh", "-ec", JOB, "job", s.top), "job"
    )
    need(until(20, (s.top / "rendering").exists), "the job did not start")
    s.stop("peer-1")
    (s.top / "off").touch()
    time.sleep(15)
    s.start("peer-1")
    (s.top / "back").touch()
    code = job.wait(60)
    return not code, f"`run` exits {code}: {s.log('job').splitlines()[-1]}"


main(test)
