#!/usr/bin/env python3
"""Another user's writer pauses for over 60 s, and a `share` that can take no lease comes meanwhile.

The half must not be published. In the control `share` may take a lease.
"""

import os
import time

from harness import CONTROL, NO_LEASE, fill, main


def test(s):
    folder = fill(s.top / "show", {"a.exr": b"a" * 900})
    s.ok("peer-1", "share", folder, "--name", "show")
    with open(folder / "b.exr", "wb", 0) as writer:
        os.chown(folder / "b.exr", 4321, 4321)
        writer.write(b"half")
        time.sleep(61)
        share = s.line("peer-1", "share", folder, "--name", "show")
        s.spawn(share if CONTROL else NO_LEASE + share, "share").wait()
        got = s.cat(s.grant("peer-1"), "b.exr").stdout
    return got != b"half", f"while its writer has it open, a holder reads {got!r}"


main(test, peers=1)
