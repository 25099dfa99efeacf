#!/usr/bin/env python3
"""`run` turns transparent huge pages off for itself. The job inherits that, and cannot get them even by `madvise`.

A renderer or a simulation with gigabytes of memory is then slower than outside `run`, and nothing says so.

Control: the job runs beside a mount.
"""

import subprocess
from pathlib import Path

from harness import CONTROL, Studio, Verdict, main, need

JOB = "grep", "THP_enabled", "/proc/self/status"


def test(s: Studio) -> Verdict:
    need("THP_enabled:\t1" in Path("/proc/self/status").read_text(), "the caller has no huge pages")
    s.show({"scene": b"scene"})
    cap = s.grant("peer-1")
    if CONTROL:
        s.mounted(cap)
    line = JOB if CONTROL else s.line("agent-1", "run", cap, "--", *JOB)
    saw = subprocess.run(line, capture_output=True, text=True, check=True).stdout.split()
    return saw[-1] == "1", f"the job has {' '.join(saw)}"


main(test)
