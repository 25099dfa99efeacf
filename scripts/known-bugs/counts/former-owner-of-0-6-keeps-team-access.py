"""A member that stopped being an owner under 0.6 still reads what it granted its team, after the upgrade.

A repeat of `owners --remove` exits 0, and does not shut it out. Name release 0.6 in RELEASE_0_6.
Control: it stops being an owner only after the upgrade.
"""

import os
import sys

from harness import CONTROL, NAMES, Studio, main, need, until, why

if "RELEASE_0_6" not in os.environ:
    print("set-up failed: name release 0.6 in RELEASE_0_6")
    sys.exit(2)
# The harness runs this script again, and founds the group with its first argument.
NEW = os.environ.setdefault("UPGRADE_TO", os.path.abspath(sys.argv[1]))
sys.argv[1] = os.environ["RELEASE_0_6"]


def test(s: Studio) -> tuple[bool, str]:
    s.share("peer-1")
    s.ok("admin", "team", "add", "farm")
    s.ok("admin", "team", "member", "farm", "agent-1")
    s.ok("peer-1", "owners", "show", "--add", "agent-1")
    cap = s.ok("agent-1", "grant", "show", "--to", "team:farm", "--reads", 100)
    if not CONTROL:
        s.ok("peer-1", "owners", "show", "--remove", "agent-1")
    for name in "admin", "peer-1", *s.grantors:
        s.stop(name)
    for name in *s.grantors, "admin", "peer-1":
        s.binary = s.nodes[name]["command"][0] = NEW
        s.start(name, 0)
    need(until(30, lambda: not s.run("agent-1", "show", cap).returncode), "no group")
    other = s.ok("peer-1", "grant", "show", "--to", "agent-2", "--reads", 100)
    need(until(30, lambda: not s.run("agent-2", "cat", other, NAMES[0]).returncode), "no peer")
    s.ok("peer-1", "owners", "show", "--remove", "agent-1")
    read = s.run("agent-1", "cat", cap, NAMES[0])
    return read.returncode == 4, f"after `owners --remove`, its read gave {why(read)}"


main(test)
