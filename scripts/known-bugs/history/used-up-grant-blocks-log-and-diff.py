#!/usr/bin/env python3
"""A device has two following grants of the same paths, and one is used up.

The other is to take over for `log` and `diff` by name, as it does for `ls`.

Control: neither is used up.
"""

from harness import CONTROL, Studio, Verdict, main, why


def test(s: Studio) -> Verdict:
    s.show({"plate": b"first"})
    terms = "--to", "agent-1", "--follow", "--reads", 100 if CONTROL else 1
    s.ok("agent-1", "cat", s.ok("peer-1", "grant", "show", *terms), "plate")
    s.grant("peer-1", "--follow")
    s.show({"plate": b"second"})
    s.ok("agent-1", "ls", "show")
    commands = ("log", "show"), ("diff", "show", 1)
    failed = {it[0]: why(done) for it in commands if (done := s.run("agent-1", *it)).returncode}
    return not failed, f"refused: {failed}"


main(test)
