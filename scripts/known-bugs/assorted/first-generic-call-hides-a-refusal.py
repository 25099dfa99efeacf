#!/usr/bin/env python3
"""A program's first use of Countdown is `isfile` of fsspec's `generic`, under a revoked capability.
The answer is false, and nothing is raised.

Control: the program imports `countdown` first.
"""

import subprocess
import sys

from harness import CONTROL, Studio, main, why


def test(s: Studio) -> tuple[bool, str]:
    s.show({"plate": b"plate"})
    cap = s.count(9)
    s.ok("peer-1", "revoke", cap)
    s.fsspec()
    program = f"""import fsspec{", countdown" if CONTROL else ""}
fsspec.register_implementation("countdown", "countdown.CountdownFileSystem", clobber=True)
print(fsspec.filesystem("generic").isfile("countdown://{cap}/plate"))"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, timeout=50)
    return done.stdout != b"False\n", f"{done.stdout!r}, {why(done)}"


main(test)
