#!/usr/bin/env python3
"""A job shares two passes, each with its own `share --path`. The folder is emptied, and the next task has
only the first pass. The second `share` deletes the last task's mirrored frames. The control names both
paths in one command."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.ok("peer-1", "share", fill(s.top / "show", {"plate": b"plate"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    job = fill(s.top / "job", {it: it.encode() for it in ("rgb/1", "rgb/2", "fx/1", "fx/2")})
    line = ("share", job, "--name", "show", "--wait", "--path")
    s.ok("peer-1", *line, "rgb")
    s.ok("peer-1", *line, "fx")
    for name in ("rgb", "fx"):
        shutil.rmtree(job / name)
        (job / name).mkdir()
    fill(job, {"rgb/3": b"3", "rgb/4": b"4"})
    s.ok("peer-1", *line, "rgb", *["--path", "fx"] * CONTROL)
    done, got = s.run("peer-1", *line, "fx"), s.newest("fx/1")
    return got == b"fx/1", f"`share`: {why(done)}; a reader gets {got!r}"


main(test, peers=2)
