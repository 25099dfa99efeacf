"""A count of one unit for each block does not read a sequence whose frames differ in length.

With --control all frames are of one length.
"""

import os
from pathlib import Path

from harness import CONTROL, need, run


def check(studio):
    blocks = {f"p.{1001 + n}.exr": 2 if CONTROL or n % 2 else 1 for n in range(60)}
    frames = {name: os.urandom(count << 20) for name, count in blocks.items()}
    studio.write("show", frames)
    studio.ok("peer-1", "countdown share show --name show")
    reads = sum(blocks.values())
    cap = studio.ok("peer-1", f"countdown grant show --to agent-1 --reads {reads}")
    studio.ok("agent-1", f"countdown mount {cap} m")
    try:
        for name, data in frames.items():
            need(Path("m", name).read_bytes() == data, f"{name} differs")
        return True, f"{reads} units read {reads} blocks"
    except OSError as error:
        return False, f"{reads} units for {reads} blocks ended at {name}: {error}"
    finally:
        studio.sh("agent-1", "umount -l m")


run(check)
