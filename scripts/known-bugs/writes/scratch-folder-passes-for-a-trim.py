#!/usr/bin/env python3
"""A scratch folder was once shared whole. Its two frames are cleared, its three assets stay, and the next
task renders nothing. `share` deletes the mirrored frames. In the control it only ever had --path."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.ok("peer-1", "share", fill(s.top / "show", {"plate": b"plate"}), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    job = fill(s.top / "job", {f"sh/{name}": name.encode() for name in "12abc"})
    fill(job, {"plate": b"plate"})
    whole = ("share", job, "--name", "show", "--wait")
    line = (*whole, "--path", "sh")
    s.ok("peer-1", *(line if CONTROL else whole))
    for frame in "12":
        (job / "sh" / frame).unlink()
    done = s.run("peer-1", *line)
    return s.newest("sh/1") == b"1", f"`share`: {why(done)}"


main(test, peers=2)
