#!/usr/bin/env python3
"""The folder `cache/blocks` is deleted under a running mount, which then reads a plate.

Control: only the files in it are deleted.
"""

import os

from harness import CONTROL, Studio, main, need, system, until


def test(s: Studio) -> tuple[bool, str]:
    plate = os.urandom(4 << 20)
    s.show({"plate": plate})
    place, blocks = s.mounted(s.grant("peer-1")), s.homes / "agent-1/cache/blocks"
    system("rm", "-r", *(blocks.iterdir() if CONTROL else [blocks]))
    need((place / "plate").read_bytes() == plate, "no read")
    shared = until(5, lambda: list(blocks.glob("?" * 32)))
    return bool(shared), f"the mount shares {'its' if shared else 'no'} blocks"


main(test)
