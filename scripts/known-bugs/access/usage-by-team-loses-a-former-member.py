#!/usr/bin/env python3
"""`usage --by-team` bills a team for nothing that a member read, once that device is taken out.

The manual says that it goes by a device's latest team. The reads go to the row of no team.

`--control` removes the device from the group, which keeps its team.
"""

from harness import CONTROL, Studio, Verdict, main, need, until


def test(s: Studio) -> Verdict:
    def billed() -> dict[str | None, int]:
        return {it["team"]: it["served"] for it in s.json("admin", "usage", "--by-team")["rows"]}

    s.show({"plate": b"plate"})
    s.ok("admin", "team", "add", "vendor")
    s.ok("admin", "team", "member", "vendor", "agent-1")
    cap = s.ok("peer-1", "grant", "show", "--to", "team:vendor", "--reads", 100)
    for _ in range(5):
        s.ok("agent-1", "cat", cap, "plate")
    need(until(20, lambda: billed().get("vendor") == 5), "the reads are not counted")
    ending = (
        ("remove", "agent-1") if CONTROL else ("team", "member", "vendor", "agent-1", "--remove")
    )
    s.ok("admin", *ending, "--wait")
    return billed().get("vendor") == 5, f"the vendor had read 5 times, and the bill is {billed()}"


main(test)
