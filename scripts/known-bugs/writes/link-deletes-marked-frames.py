#!/usr/bin/env python3
"""A job with an empty `.keep` replaces its folder `latest`, which has frames and their empty marks, with a
link to its next task. `share` deletes the frames, and exits with 0. In the control the marks differ."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def task(folder: str, frames: range) -> dict[str, bytes]:
    marks = {f"{folder}/{n}.done": b"%d" % n if CONTROL else b"" for n in frames}
    return marks | {f"{folder}/{n}": b"frame %d" % n for n in frames}


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(40)})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    job = fill(s.top / "job", {"sh/.keep": b""} | task("sh/latest", range(10)))
    line = ("share", job, "--name", "show", "--path", "sh", "--wait")
    s.ok("peer-1", *line)
    shutil.rmtree(job / "sh/latest")
    fill(job, task("sh/v2", range(10, 12)))
    (job / "sh/latest").symlink_to("v2")
    done, got = s.run("peer-1", *line), s.newest("sh/latest/0")
    return got == b"frame 0", f"`share`: {why(done)}; a reader of the first frame gets {got!r}"


main(test, peers=2)
