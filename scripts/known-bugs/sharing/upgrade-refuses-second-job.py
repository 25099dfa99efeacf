#!/usr/bin/env python3
"""A job's folder publishes a shot, and the main folder is then shared with a copy of it, under release 0.4.

The home has no bases, as 0.4 kept none. The job must be able to redo its frame. The control keeps them.
"""

from harness import CONTROL, fill, main, why


def test(s):
    folder = fill(s.top / "show", {f"{name}.exr": b"frame" for name in "abcd"})
    job = fill(s.top / "job", {"sh02/f1": b"first"})
    s.ok("peer-1", "share", folder, "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    s.ok("peer-1", "share", job, "--name", "show", "--path", "sh02")
    s.ok("peer-1", "share", fill(folder, {"sh02/f1": b"first"}), "--name", "show")
    if not CONTROL:
        (s.homes / "peer-1/library/shares/show/bases").unlink()
    fill(job, {"sh02/f1": b"take 2"})
    done = s.run("peer-1", "share", job, "--name", "show", "--path", "sh02")
    return done.returncode == 0, f"`share`: {why(done)}"


main(test, peers=2)
