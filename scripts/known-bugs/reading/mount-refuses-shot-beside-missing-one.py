"""After a top-up, a mount refuses a shot to a worker whose calls are those of a misled player.

It was refused one shot, finds two more, and misses a fourth. With --control it seeks no fourth.
"""

import os
from pathlib import Path

from harness import CONTROL, need, run, within


def check(studio):
    studio.write("show", {f"sh{it}/scene": "1" for it in "123"} | {"first": "1", "spare": "2"})
    studio.ok("peer-1", "countdown share show --name show; mkdir m")
    cap = studio.ok("peer-1", "countdown grant show --to agent-1 --reads 1")
    studio.start("agent-1", f"countdown mount {cap} m", "m.log")
    need(within(20, lambda: os.path.ismount("m")), "no mount")
    need(studio.text("m/first") and not os.path.exists("m/sh1/scene"), "no refusal")
    studio.ok("peer-1", f"countdown top-up {cap} --reads 99")
    need(within(20, lambda: os.path.exists("m/spare")), "the top-up did not arrive")
    shots = [f"m/sh{it}/scene" for it in ("23" if CONTROL else "234")]
    found = list(filter(os.path.exists, shots))
    try:
        return Path(found[0]).read_text() == "1", "it was read"
    except OSError as error:
        return False, f"{error}, with units left"
    finally:
        studio.sh("agent-1", "umount -l m")


run(check)
