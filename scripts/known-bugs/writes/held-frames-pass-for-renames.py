#!/usr/bin/env python3
"""A task has two rendered frames, and four that are a slate copied with its date. The folder is emptied,
and the next task has one slate and two new frames. `share` deletes the first task's mirrored frames, and
exits with 0. In the control the next task has no slate."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(8)})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    slate, job = s.local(b"slate"), fill(s.top / "job", {"sh/f.1.exr": b"1", "sh/f.2.exr": b"2"})
    for frame in "3456":
        shutil.copy2(slate, job / f"sh/f.{frame}.exr")
    line = ("share", job, "--name", "show", "--path", "sh", "--wait")
    s.ok("peer-1", *line)
    shutil.rmtree(job / "sh")
    fill(job, {"sh/f.8.exr": b"8", "sh/f.9.exr": b"9"})
    if not CONTROL:
        shutil.copy2(slate, job / "sh/f.7.exr")
    done, got = s.run("peer-1", *line), s.newest("sh/f.1.exr")
    return got == b"1", f"`share`: {why(done)}; a reader of frame 1 gets {got!r}"


main(test, peers=2)
