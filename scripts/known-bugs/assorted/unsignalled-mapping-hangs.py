#!/usr/bin/env python3
"""A program maps a refused file with `MAP_POPULATE`, outside the mount's process namespace. It hangs.

Control: it is in the mount's namespace.
"""

import os
import sys

from harness import CONTROL, Studio, main, need, until

MAPPER = """import mmap, os, sys
file = os.open(sys.argv[1], os.O_RDONLY)
mmap.mmap(file, 0, mmap.MAP_SHARED | mmap.MAP_POPULATE, mmap.PROT_READ).read()"""


def test(s: Studio) -> tuple[bool, str]:
    s.show({"weights": os.urandom(3 << 20)})
    place, apart = s.top / "mount", [] if CONTROL else ["unshare", "--pid", "--kill-child"]
    s.spawn([*apart, *s.line("agent-1", "mount", s.count(1), place, "--foreground")], "mount")
    need(until(20, lambda: os.path.ismount(place)), "no mount")
    mapper = s.spawn([sys.executable, "-c", MAPPER, place / "weights"], "mapper")
    has_ended = until(10, lambda: mapper.poll() is not None)
    mapper.kill()
    return has_ended, f"exit {mapper.returncode}" if has_ended else "it still waits after 10 s"


main(test)
