#!/usr/bin/env python3
"""A job has five equal files, deletes four, and adds a frame. `share` must delete them or ask, but it keeps
them and exits with 0. In the control the job deletes only one."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(40)})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    job = fill(s.top / "job", {f"sh/{name}": b"slate" for name in "abcde"})
    line = ("share", job, "--name", "show", "--path", "sh")
    s.ok("peer-1", *line, "--wait")
    for name in "a" if CONTROL else "abcd":
        (job / "sh" / name).unlink()
    fill(job, {"sh/1": b"frame"})
    done, got = s.run("peer-1", *line), s.newest("sh/a")
    is_right = done.returncode == 2 or got != b"slate"
    return is_right, f"`share`: {why(done)}; a reader of a deleted copy gets {got!r}"


main(test, peers=2)
