#!/usr/bin/env python3
"""A grantor that has yet to replay its log must not be elected beside one that is ready.

In the control it keeps its disk."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from harness import SetUpFailed, main, said, within


def trial(s, control):
    s.members("job", "nas")
    s.share("nas", "reel", {f"{n}x.0001.exr": "x" for n in range(4000)})
    frames = "\n".join(f"{n}x.####.exr@1-1" for n in range(4000))
    paths = s.write("list", {"paths": frames}) / "paths"
    grant = ["grant", "reel", "--to", "job", "--reads", 9, "--paths-from", paths]
    list(ThreadPoolExecutor(4).map(lambda _: s.ok("nas", *grant), range(120)))
    for _ in range(8):
        leader = s.leader()
        # The lowest key is the first to ask for votes.
        emptied = min(set(s.endpoints) - {leader}, key=s.endpoints.get)
        s.kill(emptied)
        if not control:
            shutil.rmtree(s.home(emptied) / "grantor")
        logged = len(s.log(emptied))
        s.start(emptied)
        within(20, lambda name=emptied, at=logged: "has a leader" in s.log(name)[at:], 0.002)
        s.kill(leader)
        began = time.monotonic()
        done = s.run("admin", "invite", "anybody")
        took = time.monotonic() - began
        # On a busy machine the stall can outlast the command, which then exits 6.
        if done.returncode in (0, 6) and took > 0.5 and s.leader() == emptied:
            return False, f"the emptied grantor leads, and the first command took {took:.1f} s"
        if done.returncode:
            raise SetUpFailed(f"`invite`: {said(done)}")
        s.start(leader)
    return True, f"the last commit took {took:.1f} s"


main(trial)
