"""With a hard limit of 64 open files, `get` says that no peer is reachable.

It may fail, but for the true reason. With --control the limit is 256.
"""

import os

from harness import CONTROL, run


def check(studio):
    studio.write("show", {f"{it // 30}/{it}": os.urandom(70_000) for it in range(600)})
    studio.ok("peer-1", "countdown share show --name show")
    cap = studio.follow()
    for attempt in range(8):
        limit = 256 if CONTROL else 64
        done = studio.sh("agent-1", f"ulimit -n {limit}; countdown get {cap} copy{attempt}")
        if done.returncode == 6:
            return False, done.stderr.strip()
    return True, f"exit {done.returncode}"


run(check)
