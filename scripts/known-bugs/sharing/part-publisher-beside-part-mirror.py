#!/usr/bin/env python3
"""The publisher has one of three shots, and the only mirror another. A grant of the whole share must be refused, or
be readable. In the control the first owner stays a mirror.
"""

import shutil

from harness import CONTROL, fill, main, why


def test(s):
    shots = {"a/cut": b"one", "b/cut": b"two", "c/cut": b"three"}
    s.ok("peer-1", "share", fill(s.top / "show", shots), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2", "--path", "a")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-3", "--path", "b")
    s.ok("peer-1", "owners", "show", "--add", "peer-2")
    job = shutil.copytree(s.homes / "peer-2/mirrors/show/newest", s.top / "job")
    fill(job, {"a/new": b"render"})
    s.ok("peer-2", "share", job, "--name", "show", "--path", "a", "--wait")
    if not CONTROL:
        s.ok("peer-2", "mirror", "remove", "show", "--to", "peer-1")
    grant = s.run("peer-2", "grant", "show", "--to", "agent-1", "--reads", 100)
    if grant.returncode:
        return not CONTROL, f"`grant`: {why(grant)}"
    read = s.cat(grant.stdout.decode().strip(), "c/cut")
    return read.returncode == 0, f"`grant` succeeded; `cat` of the third shot: {why(read)}"


main(test)
