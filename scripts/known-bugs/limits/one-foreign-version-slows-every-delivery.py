#!/usr/bin/env python3
"""A show has 50,000 files, a receiver and a mirror. A second owner publishes one small file, once.

From then on each `put` of one small file takes time in proportion to the whole show: seconds, where it took a tenth
of one. It does not wear off, and sharing the receiver's folder again does not end it. In the control the receiver's
owner publishes that file itself.
"""

import itertools
import statistics

from harness import CONTROL, fill, main, need, why
from harness.load import processor_seconds, timed

FILES = 50_000


def test(studio):
    folder = studio.show({f"shots/sh{n // 100:03}/f{n}.ma": b"%d" % n for n in range(FILES)})
    studio.ok("peer-1", "mirror", "add", "show", "--to", "peer-3")
    studio.ok("peer-1", "receive", "show")
    studio.ok("peer-1", "owners", "show", "--add", "peer-2")
    cap, numbers, receiver = studio.writer(), itertools.count(), studio.nodes["peer-1"]["pid"]

    def put():
        n = next(numbers)
        done = timed(
            studio.line("agent-2", "put", cap, studio.local(b"%d" % n), "--path", f"out/{n}")
        )
        need(not done.returncode, f"`put`: {why(done)}")
        return done.seconds

    def typical():
        used = processor_seconds(receiver)
        return statistics.median(put() for _ in range(7)), (processor_seconds(receiver) - used) / 7

    before = typical()
    device, source = ("peer-1", folder) if CONTROL else ("peer-2", studio.top / "job")
    studio.ok(device, "share", fill(source, {"extra/a": b"a"}), "--name", "show", "--path", "extra")
    typical()
    after = typical()
    saw = "{:.2f} s ({:.2f} s of the receiver's processors)"
    return after[0] < 5 * before[
        0
    ] + 0.2, f"a `put` took {saw.format(*before)} before, and {saw.format(*after)} after"


main(test, peers=3, in_memory=True)
