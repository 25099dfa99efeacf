"""`delegate --to team:` succeeds with no note, and then all members after the 14th are denied.

Control: a grant to the team.
"""

from harness import *


def test(s):
    s.share({"cut": b"x"})
    s.team("farm")
    invitation = s.ok("admin", "invite", "--team", "farm", "--uses", 16)
    nodes = [f"node-{n}" for n in range(16)]
    need(not any(s.join(it, invitation).returncode for it in nodes), "a join failed")
    own = s.ok("admin", "grant", "show", "--to", "agent-1", "--reads", 10000)
    source = ("admin", "grant", "show") if CONTROL else ("agent-1", "delegate", own)
    done = s.run(*source, "--to", "team:farm", "--reads", 5000, "--leaves", 1)
    if b"leaves" in done.stderr and not CONTROL:
        return True, f"`delegate` tells of the limit: {why(done)}"
    need(done.returncode == 0, why(done))
    served = sum(
        s.run(it, "cat", done.stdout.decode().strip(), "cut").returncode == 0 for it in nodes
    )
    return served == 16, f"{served} of 16 members can read"


main(test)
