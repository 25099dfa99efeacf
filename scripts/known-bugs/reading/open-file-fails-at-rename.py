"""A file that is open on a mount fails once its owner has renamed its folder.

The share has no mirror. With --control the folder is copied.
"""

import os
import time
from pathlib import Path

from harness import CONTROL, run


def check(studio):
    data = os.urandom(9_000_000)
    studio.write("show", {"wip/cut.mov": data})
    studio.ok("peer-1", "countdown share show --name show")
    studio.ok("agent-1", f"countdown mount {studio.follow()} m")
    try:
        with Path("m/wip/cut.mov").open("rb") as movie:
            first = movie.read(10)
            change = "cp -a" if CONTROL else "mv"
            studio.ok("peer-1", f"{change} show/wip show/final; countdown share show --name show")
            # Until the peer has closed the file.
            time.sleep(10)
            return first + movie.read() == data, "it read on"
    except OSError as error:
        return False, f"{error}, though the publisher has those bytes"
    finally:
        studio.sh("agent-1", "umount -l m")


run(check)
