#!/usr/bin/env python3
"""The main folder replaces a frame, and so does a job. A backup from before both is then copied without its dates,
and shared with `--path`. It must not undo the job. The control copies the dates.
"""

import os

from harness import CONTROL, fill, main, why


def test(s):
    folder = fill(s.top / "show", {"sh1/frame": b"first", "notes": b"x"})
    backup, copy = s.top / "backup", s.top / "copy"
    os.utime(folder / "sh1/frame", (1e9, 1e9))
    s.ok("peer-1", "share", folder, "--name", "show")
    s.system("cp", "-a", folder, backup)
    s.ok("peer-1", "share", fill(folder, {"sh1/frame": b"second"}), "--name", "show")
    job = fill(s.top / "job", {"sh1/frame": b"the job's"})
    s.ok("peer-1", "share", job, "--name", "show", "--path", "sh1")
    s.system("cp", "-a" if CONTROL else "-r", backup, copy)
    done = s.run("peer-1", "share", copy, "--name", "show", "--path", "sh1")
    frame = s.ok("agent-1", "cat", s.grant("peer-1"), "sh1/frame")
    return frame == "the job's", f"`share`: {why(done)}; the frame is {frame!r}"


main(test, peers=1)
