#!/usr/bin/env python3
"""A job's folder keeps all its frames, gains one, and deletes `bid-2027.pdf`. That file stays
readable, and `share` exits with 0. In the control its name has no digit."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n * 9 for n in range(30)})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    options = ("--name", "show", "--path", "sh010", "--wait")

    bid = "sh010/bid.pdf" if CONTROL else "sh010/bid-2027.pdf"
    frames = {f"sh010/f.{n}.exr": b"frame %d" % n for n in range(20)}
    job = fill(s.top / "job", frames | {bid: b"bid", "sh010/notes.pdf": b"notes"})
    s.ok("peer-1", "share", job, *options)
    (job / bid).unlink()
    done = s.run("peer-1", "share", fill(job, {"sh010/f.20.exr": b"frame 20"}), *options)
    got = s.newest(bid)
    return done.returncode != 0 or got != b"bid", f"`share`: {why(done)}; a reader gets {got!r}"


main(test, peers=2)
