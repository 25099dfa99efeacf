#!/usr/bin/env python3
"""Root without `CAP_LEASE` updates a copy whose file is a user's. The new version is root's.

Control: `get` has `--replace`.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    s.show({"cut": b"1"})
    cut = s.top / "copy/cut"
    s.ok("agent-1", "get", s.count(9), cut.parent)
    os.chown(cut, 61002, 61002)
    s.show({"cut": b"22"})
    option = "--replace" if CONTROL else "--delete"
    s.system(*NO_LEASE, *s.line("agent-1", "get", s.count(9), cut.parent, option))
    return cut.stat().st_uid == 61002, f"its owner is {cut.stat().st_uid}"


main(test, peers=1)
