#!/usr/bin/env python3
"""A job's folder is a `cp -a` of the main folder, which then publishes a fix. The job adds a frame with `--path`.

It must be refused, or leave the fix. In the control the copy is made after the fix.
"""

from harness import CONTROL, fill, main, why


def test(s):
    folder, job = fill(s.top / "show", {"sh1/plate": b"first", "notes": b"x"}), s.top / "job"
    s.ok("peer-1", "share", folder, "--name", "show")
    if not CONTROL:
        s.system("cp", "-a", folder, job)
    s.ok("peer-1", "share", fill(folder, {"sh1/plate": b"the fix"}), "--name", "show")
    if CONTROL:
        s.system("cp", "-a", folder, job)
    fill(job, {"sh1/frame": b"rendered"})
    done = s.run("peer-1", "share", job, "--name", "show", "--path", "sh1")
    plate = s.ok("agent-1", "cat", s.grant("peer-1"), "sh1/plate")
    return plate == "the fix", f"`share`: {why(done)}; the plate is {plate!r}"


main(test, peers=1)
