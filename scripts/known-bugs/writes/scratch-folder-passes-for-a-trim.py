#!/usr/bin/env python3
"""A job's two frames are cleared, its three assets stay, and the next task renders nothing. `share`
deletes the mirrored frames. The control gives --keep-deleted."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.ok("peer-1", "share", fill(s.top / "show", {"plate": b"plate"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    job = fill(s.top / "job", {f"sh/{name}": name.encode() for name in "12abc"})
    line = ("share", job, "--name", "show", "--path", "sh", "--wait", *["--keep-deleted"] * CONTROL)
    s.ok("peer-1", *line)
    for frame in "12":
        (job / "sh" / frame).unlink()
    done = s.run("peer-1", *line)
    return s.newest("sh/1") == b"1", f"`share`: {why(done)}"


main(test, peers=2)
