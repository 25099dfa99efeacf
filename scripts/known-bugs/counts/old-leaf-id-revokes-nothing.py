"""After a team's grant is renewed, `revoke LEAF --wait` of a member's earlier leaf exits 0, and it reads on.

The other way round, the new leaf's id does stand for the earlier one.
Control: the leaf itself is renewed, and its old id then ends the member's access.
"""

import re

from harness import CONTROL, NAMES, Studio, main, need, why


def test(s: Studio) -> tuple[bool, str]:
    s.share("peer-1")
    s.ok("admin", "team", "add", "farm")
    s.ok("admin", "team", "member", "farm", "agent-1")
    cap = s.ok("peer-1", "grant", "show", "--to", "team:farm", "--reads", 1000)
    s.ok("agent-1", "cat", cap, NAMES[0])
    leaf = need(re.search(r"(\w{16}) +agent-1", s.ok("peer-1", "tree", cap)), "no leaf")[1]
    if CONTROL:
        s.ok("peer-1", "renew", leaf)
    else:
        cap = s.ok("peer-1", "renew", cap, "--revoke-delegated")
    s.ok("agent-1", "cat", cap, NAMES[0])
    revoke = s.run("peer-1", "revoke", leaf, "--wait")
    read = s.run("agent-1", "cat", cap, NAMES[1])
    return bool(revoke.returncode or read.returncode), (
        f"`revoke --wait` said {revoke.stdout.strip()!r} with {why(revoke)}; a later read gave {why(read)}"
    )


main(test)
