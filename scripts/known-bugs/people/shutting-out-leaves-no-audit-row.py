"""`revoke --holder` shuts a member out of a team's grant that it has yet to use, and the audit has no row.

Control: the member has used it.
"""

from harness import *


def test(s):
    s.share({"cut": b"x"}, "peer-1")
    s.team("vendor", "agent-1")
    cap = s.ok("peer-1", "grant", "show", "--to", "team:vendor", "--reads", 100)
    if CONTROL:
        s.ok("agent-1", "cat", cap, "cut")

    def rows():
        return sum(
            " peer-1 " in it and " agent-1 " in it for it in s.ok("admin", "audit").splitlines()
        )

    before = rows()
    s.ok("peer-1", "revoke", "--holder", "agent-1", "--wait")
    need(s.run("agent-1", "cat", cap, "cut").returncode == 4, "the member still reads")
    return rows() > before, f"the member is shut out; new rows in the audit: {rows() - before}"


main(test)
