#!/usr/bin/env python3
"""A scratch folder that began the share deletes its first task's mirrored frames, though the next task uses `--path`.

`--control` shares the first task with `--path` too.
"""

import shutil

from harness import CONTROL, Studio, fill, frames, main


def test(studio: Studio) -> tuple[bool, str]:
    first = frames("renders", 4)
    scratch = fill(studio.top / "scratch", first)
    only = ["--path", "renders"]
    studio.shared("peer-1", scratch, *(only if CONTROL else []))
    studio.ok("peer-1", "mirror", "add", "show", "--to", "peer-3")
    shutil.rmtree(scratch / "renders")
    done = studio.share("peer-1", fill(scratch, frames("renders", 4, first=5)), *only, "--wait")
    missing = sorted(first.keys() - studio.newest().keys())
    return not missing, f"the second task: exit {done.returncode}; the share lacks {missing}"


main(test)
