#!/usr/bin/env python3
"""A job replaces its folder `latest`, which has most of its files, with a link to a new folder. `share`
reports a conflict and publishes nothing. In the control most of the job's files are outside `latest`."""

import shutil

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(12)})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    job = fill(s.top / "job", {f"sh/latest/{n}": b"frame %d" % n for n in range(5)})
    fill(job, {f"sh/note{n}": b"note %d" % n for n in range(6 if CONTROL else 1)})
    line = ("share", job, "--name", "show", "--path", "sh", "--wait")
    s.ok("peer-1", *line)
    shutil.rmtree(job / "sh/latest")
    fill(job, {"sh/v2/5": b"new"})
    (job / "sh/latest").symlink_to("v2")
    done, got = s.run("peer-1", *line), s.newest("sh/v2/5")
    return got == b"new", f"`share`: {why(done)}; a reader of the new frame gets {got!r}"


main(test, peers=2)
