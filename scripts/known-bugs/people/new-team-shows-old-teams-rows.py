"""After a team's name is used again, `audit --team` gives the old team's manager to the new team.

Control: the new team has another name.
"""

from harness import *


def test(s):
    s.team("farm")
    s.ok("admin", "team", "manager", "farm", "agent-2", "--outside")
    s.ok("admin", "remove", "--team", "farm")
    name = "fleet" if CONTROL else "farm"
    s.team(name)
    rows = [it for it in s.ok("admin", "audit", "--team", name).splitlines() if "agent-2" in it]
    return (
        not rows,
        f"the new team never had a manager; its audit has {[it.split()[2:] for it in rows]}",
    )


main(test)
