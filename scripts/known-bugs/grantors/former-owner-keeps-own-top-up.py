"""A former owner keeps the reads that it added to its own capability, if that derives from its grant.

`--control` has the other owner make the grant.
"""

from harness import CONTROL, Studio, Verdict, main, why


def test(s: Studio) -> Verdict:
    s.share("peer-1")
    s.ok("peer-1", "owners", "show", "--add", "agent-1")
    issuer = "peer-1" if CONTROL else "agent-1"
    grant = s.ok(issuer, "grant", "show", "--to", "agent-2", "--reads", 1000)
    own = s.ok("agent-2", "delegate", grant, "--to", "agent-1", "--reads", 1)
    s.ok("agent-1", "top-up", own, "--reads", 900)
    s.ok("peer-1", "owners", "show", "--remove", "agent-1")
    s.ok("agent-1", "cat", own, "plate")
    second = s.run("agent-1", "cat", own, "plate")
    return second.returncode != 0, f"it was delegated one read, and a second gives {why(second)}"


main(test)
