"""A team holds a live grant. Once later grants fill the publisher's quota, a member's first read exits 4.

Control: the grant is to the device itself. A page that states this for a team's reads is right too.
"""

import os
from pathlib import Path

from harness import CONTROL, NAMES, main, why


def test(s):
    s.share("peer-1")
    s.ok("admin", "team", "add", "farm", "--devices", 1)
    s.ok("admin", "team", "member", "farm", "agent-1")
    s.ok("admin", "limit", "peer-1", "--capabilities", 5)
    cap = s.ok(
        "peer-1",
        "grant",
        "show",
        "--to",
        "agent-1" if CONTROL else "team:farm",
        "--reads",
        100,
        "--leaves",
        1,
    )
    for _ in range(5):
        s.run("peer-1", "grant", "show", "--to", "agent-2", "--reads", 100)
    done = s.run("agent-1", "cat", cap, NAMES[0])
    page = Path(os.environ["CHECKOUT"], "docs/operating.md").read_text()
    is_stated = "team" in page.partition("## Quotas")[2].partition("\n## ")[0]
    return done.returncode == 0 or is_stated, f"the first read: {why(done)}"


main(test)
