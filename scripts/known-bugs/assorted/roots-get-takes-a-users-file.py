#!/usr/bin/env python3
"""Root without `CAP_LEASE` updates a copy whose file is a user's. The new version is root's.

Control: root has `CAP_LEASE`.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    s.show({"cut": b"1"})
    cut = s.top / "copy/cut"
    s.ok("agent-1", "get", s.count(9), cut.parent)
    os.chown(cut, 61002, 61002)
    s.show({"cut": b"22"})
    limit = [] if CONTROL else NO_LEASE
    s.system(*limit, *s.line("agent-1", "get", s.count(9), cut.parent, "--delete"))
    return cut.stat().st_uid == 61002, f"its owner is {cut.stat().st_uid}"


main(test, peers=1)
