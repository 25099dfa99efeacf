#!/usr/bin/env python3
"""Under `run --private --output` in a rootless container, a job cannot rename a folder that it has made.

The job renders into a temporary folder beside its inputs, and renames that at the end. The call fails with
EXDEV, and the job with it. `run` sees user 0, and so mounts the overlay without `userxattr`. But root of a
user namespace may not set `trusted.*` attributes, which the kernel needs for that rename.

The control runs the same job outside a user namespace.
"""

import subprocess
import sys

from harness import CONTROL, Studio, Verdict, main, why

JOB = """
import os, sys
os.chdir(sys.argv[1] + "/sh010")
os.mkdir("partial")
with open("partial/f.exr", "w") as file:
    file.write("frame")
os.rename("partial", "v001")
"""


def test(studio: Studio) -> Verdict:
    studio.show({"sh010/scene": b"scene"})
    studio.receiving()
    reads, writes, at = (
        studio.grant("peer-1"),
        studio.writer("sh010", to="agent-1"),
        studio.top / "at",
    )
    container = ["unshare", "--mount"] + ([] if CONTROL else ["--user", "--map-root-user"])
    job = "--", sys.executable, "-c", JOB, at
    run = studio.line("agent-1", "run", reads, "--output", writes, "--at", at, "--private", *job)
    done = subprocess.run([*container, *run], capture_output=True, timeout=60)
    return studio.newest("sh010/v001/f.exr") == b"frame", f"`run` gave {why(done)}"


main(test)
