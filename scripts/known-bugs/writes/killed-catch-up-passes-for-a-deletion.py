#!/usr/bin/env python3
"""A receiver is killed while it sets reverted frames aside, and the revert is then undone. The owner's
`share` exits with 2. In the control the receiver is killed before it begins."""

import signal

from harness import CONTROL, Studio, frames, main, need, until, why


def test(s: Studio) -> tuple[bool, str]:
    folder = s.receiving()
    s.ok("peer-1", "mirror", "add", "show", "--to", "peer-2")
    cap, take = s.writer(), frames("take", [1, 2])
    s.confirmed(cap, "out", take, "--wait")
    s.ok("peer-1", "revert", "show", "--to", 1, "--delete")
    if not CONTROL:
        s.inject("peer-1", "renameat2:delay_exit=10s")
        retake = s.local(dict.fromkeys(take, b"retake"))
        job = s.spawn(s.line("agent-2", "put", cap, retake, "--path", "out"), "job")
        need(until(30, lambda: any(folder.rglob(".countdown-replaced-*"))), "nothing is set aside")
        job.kill()
    s.stop("peer-1", signal.SIGKILL)
    s.start("peer-1")
    s.ok("peer-1", "revert", "show", "--to", 2)
    done = s.run("peer-1", "share", folder, "--name", "show")
    need(len(s.listed("out/take")) == 2, "a frame is lost")
    return done.returncode == 0, f"`share`: {why(done)}"


main(test, peers=2)
