#!/usr/bin/env python3
"""A show has 20,000 files. Ten jobs each deliver a frame a second. A second owner edits one file, and runs `share`.

No delivery touches that file. But each try goes over the whole folder, and then finds that a delivery came first. So
a `share` that takes under a second runs for minutes. The script tries up to twelve edits, a minute each. In the
control the farm rests. It can take three minutes.
"""

import itertools
import threading
import time

from harness import CONTROL, main, need, why
from harness.load import timed

NODES = 10


def test(studio):
    studio.show({f"shots/sh{n // 100:03}/f{n}.ma": b"%d" % n for n in range(20_000)})
    studio.ok("peer-1", "mirror", "add", "show", "--to", "peer-3")
    studio.ok("peer-1", "receive", "show")
    copy, cap = studio.second_owner(), studio.writer()

    def edit_and_share(number):
        (copy / "shots/sh000/f0.ma").write_bytes(b"edit %d" % number)
        return timed(studio.line("peer-2", "share", copy, "--name", "show"), 60)

    def node(number):
        time.sleep(number / NODES)
        for n in itertools.count():
            began = time.monotonic()
            studio.put(cap, f"out/{number}/f.{n:04}.exr", b"frame %d" % n)
            time.sleep(max(0, began + 1 - time.monotonic()))

    calm = edit_and_share(0)
    need(not calm.returncode, f"`share` with no farm: {why(calm)}")
    for number in range(0 if CONTROL else NODES):
        threading.Thread(target=node, args=[number], daemon=True).start()
    waits = []
    for number in range(1, 13):
        time.sleep(5)
        busy = edit_and_share(number)
        waits.append(round(busy.seconds, 1))
        if busy.returncode:
            break
    saw = f"`share` took {calm.seconds:.1f} s alone, and then {waits} s; the last exit was {busy.returncode} (124 is no answer)"
    return not busy.returncode, saw


main(test, peers=3, in_memory=True)
