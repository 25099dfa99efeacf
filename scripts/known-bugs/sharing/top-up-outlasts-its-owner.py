#!/usr/bin/env python3
"""A co-owner tops up another owner's grant of 5 reads, and is removed. The reads that it added must end.

In the control it adds none.
"""

from harness import CONTROL, fill, main


def test(s):
    s.ok("peer-1", "share", fill(s.top / "show", {"a": b"text"}), "--name", "show")
    s.ok("peer-1", "owners", "show", "--add", "agent-2")
    cap = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", 5)
    if not CONTROL:
        s.ok("agent-2", "top-up", cap, "--reads", 1000)
    s.ok("admin", "remove", "agent-2")
    served = sum(s.cat(cap, "a").returncode == 0 for _ in range(10))
    return served <= 5, f"after the removal, {served} of 10 reads were served"


main(test, peers=1)
