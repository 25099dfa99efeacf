#!/usr/bin/env python3
"""A job's temporary file is published, and becomes a frame before the mirror has copied it. `share` keeps
it, though nobody has its bytes, and so `get` of the share fails. In the control the mirror copies it."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.ok("peer-1", "share", fill(s.top / "show", {"plate": b"plate"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    job = fill(s.top / "job", {f"sh/{it}": it.encode() for it in "abc"})
    line = ("share", job, "--name", "show", "--path", "sh")
    s.ok("peer-1", *line, "--wait")
    if not CONTROL:
        s.stop("peer-2")
    fill(job, {"sh/1.tmp": b"half"})
    s.ok("peer-1", *line, "--wait" if CONTROL else "--allow-unmirrored")
    (job / "sh/1.tmp").unlink()
    fill(job, {"sh/1": b"a whole frame"})
    if not CONTROL:
        s.start("peer-2")
    shared = s.run("peer-1", *line, "--wait")
    got = s.run("agent-1", "get", s.grant("peer-1"), s.top / "copy")
    return got.returncode == 0, f"`share --wait`: {why(shared)}; `get`: {why(got)}"


main(test, peers=2)
