#!/usr/bin/env python3
"""A copy of a grantor's folder from release 0.4 lacks its newest log. `restore` must refuse it.

That release left the zeros on a log file that had filled up, so the stored one is given them here. In the control it
is left as a start had cut it."""

import os
import shutil
from pathlib import Path

from harness import SetUpFailed, main, said

STORED = Path(__file__).resolve().parents[3] / "tests/formats/killed/format5"
SEGMENT_BYTES = 16 << 20


def trial(s, control):
    shutil.copytree(STORED / "owner", s.home("admin"))
    s.home("admin").chmod(0o700)
    (s.home("admin") / "device.key").chmod(0o600)

    def restore(name, lacks_newest):
        copy = shutil.copytree(STORED / "grantor-0/grantor", s.root / name)
        older, newest = sorted(copy.glob("log-*"))
        if not control:
            os.truncate(older, SEGMENT_BYTES)
        if lacks_newest:
            newest.unlink()
        return s.run("admin", "grantor", "restore", copy, "--dry-run")

    whole, short = restore("whole", False), restore("short", True)
    if whole.returncode:
        raise SetUpFailed(f"the whole copy gives {said(whole)}")
    return short.returncode != 0, f"`restore` of the short copy gives {said(short)}"


main(trial)
