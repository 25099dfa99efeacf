#!/usr/bin/env python3
"""`tree` and `audit` of an edit capability leave out all that writes.

An artist has an edit capability, and passes some of its writes to a render node, which delivers a
file. The owner runs `tree` and `audit` on the one id that `grant --edit` printed. Neither names the
render node. `tree` gives a worst leak of 64, though a revocation ends three leaves, and `audit` says
that nothing was served.

`--control` passes on reads in place of writes.
"""

import json

from harness import CONTROL, Studio, Verdict, main, need, until


def test(s: Studio) -> Verdict:
    def rows(command: str) -> list[dict]:
        return json.loads(s.ok("peer-1", "--json", command, cap))

    s.receiving()
    cap = s.editor("agent-1")
    count = "--reads" if CONTROL else "--writes"
    child = s.ok("agent-1", "delegate", cap, "--to", "agent-2", count, 100, "--path", "plates")
    if CONTROL:
        s.ok("agent-2", "cat", child, "plates/1")
    else:
        s.confirmed(child, "plates/new", b"a frame")
    need(until(20, lambda: s.status(child)["served"]), "the child's use is not counted")

    shown = {it: child in [row["id"] for row in rows(it)] for it in ("tree", "audit")}
    leak = sum(it["worst_leak"] for it in rows("tree") if not it["parent"])
    total = s.ok("peer-1", "audit", cap).splitlines()[-1]
    ended = s.json("peer-1", "revoke", cap)["revoked"]
    return all(shown.values()), (
        f"the child is shown: {shown}; `tree` gives a worst leak of {leak}; `audit` ends with "
        f"{total!r}; `revoke` then ended {ended} capabilities"
    )


main(test)
