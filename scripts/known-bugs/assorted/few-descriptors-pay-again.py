#!/usr/bin/env python3
"""A gateway with 8 MiB of memory and 64 descriptors gives the tiles of 48 MiB in a shuffled order.

It stands for a limit of 4,096 and tiles of 3 GiB. Control: it has 1,024 descriptors.
"""

import os
import random
import urllib.error
import urllib.request

from harness import CONTROL, Studio, main

TILE = 128 << 10


def test(s: Studio) -> tuple[bool, str]:
    def is_given(start: int) -> bool:
        wanted = {"Range": f"bytes={start}-{start + TILE - 1}"}
        try:
            reply = urllib.request.urlopen(urllib.request.Request(f"{url}/skin", headers=wanted))
            return bool(reply.read() == skin[start : start + TILE])
        except urllib.error.HTTPError:
            return False

    skin = os.urandom(48 << 20)
    s.show({"skin": skin})
    line = s.line("agent-1", "gateway", s.count(64), "--cache-mib", 8)
    s.spawn(["prlimit", f"--nofile={1024 if CONTROL else 64}", *line], "gateway")
    s.await_words("gateway", "http")
    url = next(it for it in s.log("gateway").split() if it.startswith("http")).rstrip("/")
    tiles = list(range(0, len(skin), TILE))
    random.Random(1).shuffle(tiles)
    given = sum(map(is_given, tiles))
    return given == len(tiles), f"a count of 64 gave {given} of {len(tiles)} tiles"


main(test, in_memory=True)
