#!/usr/bin/env python3
"""A node shares its scratch folder whole, runs `rm -r *`, renders the next task, and shares again.

The first task's frames must stay. In the control the next task has a new folder."""

import shutil

from harness import CONTROL, fill, frames, main, need, why


def test(s):
    s.ok("peer-1", "share", fill(s.top / "scratch", frames("renders", range(3))), "--name", "show")
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    task = frames("renders", range(3))
    scratch = fill(s.top / "scratch", task)
    shutil.rmtree(scratch if CONTROL else scratch / "renders")
    folder = fill(s.top / "next" if CONTROL else scratch, frames("renders", range(3, 6)))
    done = s.share("peer-1", folder, "--wait")
    need(done.returncode in (0, 2), why(done))
    cap = s.grant("peer-1")
    gone = [name for name, data in task.items() if s.cat(cap, name).stdout != data]
    return (
        not gone,
        f"`share` exited {done.returncode}, and {len(gone)} of 3 confirmed frames have left the share",
    )


main(test, peers=2)
