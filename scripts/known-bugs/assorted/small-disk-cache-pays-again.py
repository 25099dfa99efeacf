#!/usr/bin/env python3
"""A gateway with 256 MiB of memory and `--disk-cache 16MiB` gives one file of 48 MiB three times.

Control: it has the default disk cache.
"""

import os
import subprocess

from harness import CONTROL, Studio, main


def test(s: Studio) -> tuple[bool, str]:
    movie = os.urandom(48 << 20)
    s.show({"movie": movie})
    disk = "8GiB" if CONTROL else "16MiB"
    url = s.gateway(s.count(60), "--cache-mib", 256, "--disk-cache", disk).rstrip("/")
    curl = ["curl", "-s", f"{url}/movie"]
    whole = sum(subprocess.run(curl, capture_output=True).stdout == movie for _ in range(3))
    return whole == 3, f"a count of 60 gave the file {whole} of 3 times"


main(test, in_memory=True)
