"""Python's `delegate` raises at its start, and the capability is live when the grantors are back.

All but their leader are paused. With --control none is.
"""

import json
import os
import signal
from contextlib import suppress

from harness import CONTROL, need, run, within


def check(studio):
    studio.write("show", {"f": "plate"})
    studio.ok("peer-1", "countdown share show --name show")
    cap = studio.follow()
    studio.filesystem()
    import countdown

    def is_lent():
        done = studio.sh("peer-2", "countdown caps --json")
        return not done.returncode and any(it["state"] == "live" for it in json.loads(done.stdout))

    nodes = json.loads(studio.text("c/cluster.json"))["nodes"]
    grantors = [it for it in nodes if it["name"].startswith("grantor")]
    for _ in range(3):
        need(within(20, lambda: not studio.sh("admin", "countdown status").returncode), "no group")
        members = studio.json("admin", "countdown status")["grantors"]
        leader = next(it["address"] for it in members if it["state"] == "leader")
        paused = [it["pid"] for it in grantors if leader not in it["command"] and not CONTROL]
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
        with suppress(countdown.UnavailableError), countdown.delegate(cap, "peer-2", reads=9):
            pass
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        if within(4, is_lent):
            return False, "the borrower holds a live capability"
    return True, "nothing stayed lent"


run(check)
