#!/usr/bin/env python3
"""An owner retakes a job's black frame. Two tasks later the job renders a black frame of another
number, and `share` refuses the whole task. In the control that frame has other bytes."""

from harness import CONTROL, Studio, fill, main, why


def test(s: Studio) -> tuple[bool, str]:
    show = fill(s.top / "show", {f"plates/{n}": b"plate %d" % n * 9 for n in range(30)})
    s.ok("peer-1", "share", show, "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    options = ("--name", "show", "--path", "sh010", "--wait")

    job = fill(s.top / "scratch", {"sh010/f.1.exr": b"black"})
    s.ok("peer-1", "share", job, *options)
    s.ok(
        "peer-1",
        "share",
        fill(s.top / "retake", {"sh010/f.1.exr": b"good"}),
        *options,
        "--allow-revert",
    )
    (job / "sh010/f.1.exr").unlink()
    s.ok("peer-1", "share", fill(job, {"sh010/f.2.exr": b"two"}), *options)
    (job / "sh010/f.2.exr").unlink()
    fill(job, {"sh010/f.3.exr": b"three", "sh010/f.4.exr": b"four" if CONTROL else b"black"})
    done = s.run("peer-1", "share", job, *options)
    return done.returncode == 0, f"the third task's `share`: {why(done)}"


main(test, peers=2)
