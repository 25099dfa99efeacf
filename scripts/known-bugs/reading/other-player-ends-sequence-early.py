"""A program ends early in a sequence that is numbered by its folders, and meets no error.

It takes a refused `stat` for the end, and a top-up arrives before it opens the first frame.
With --control the top-up does not.
"""

import os
from pathlib import Path

from harness import CONTROL, need, run, within


def check(studio):
    studio.write("show", {f"{it}/a.png": os.urandom(9) for it in range(9)} | {"spare": "1"})
    studio.ok("peer-1", "countdown share show --name show; mkdir m")
    cap = studio.ok("peer-1", "countdown grant show --to agent-1 --reads 3")
    studio.start("agent-1", f"countdown mount {cap} m", "m.log")
    need(within(20, lambda: os.path.ismount("m")), "no mount")
    found = [it for it in range(9) if os.path.exists(f"m/{it}/a.png")]
    if not CONTROL:
        studio.ok("peer-1", f"countdown top-up {cap} --reads 99")
        need(within(20, lambda: os.path.exists("m/spare")), "the top-up did not arrive")
    try:
        frames = [Path(f"m/{it}/a.png").read_bytes() for it in found]
    except OSError as error:
        return True, f"raised {error!r}"
    finally:
        studio.sh("agent-1", "umount -l m")
    return len(frames) == 9, f"{len(frames)} of 9 frames, and no error"


run(check)
