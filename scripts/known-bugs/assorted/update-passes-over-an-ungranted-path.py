#!/usr/bin/env python3
"""A copy has the shots `a` and `b`. Its holder's next capability covers only `a`, and `b` gets a
retake. `get --delete --path a b` leaves the old `b`, says nothing, and exits 0.

Control: the copy has no `b`.
"""

from harness import *


def test(s: Studio) -> tuple[bool, str]:
    s.show({"a/cut": b"a", "b/cut": b"take 1"})
    copy = s.top / "copy"
    s.ok("agent-1", "get", s.count(99), copy, "--path", "a", *[] if CONTROL else ["b"])
    s.show({"b/cut": b"the retake"})
    narrow = s.grant("peer-1", "--path", "a")
    done = s.run("agent-1", "get", narrow, copy, "--delete", "--path", "a", "b")
    return done.returncode == 3, why(done)


main(test, peers=1)
