"""A mirror dies with a node's units, and the node leaves. Its successor joins, but cannot read.

Control: the mirror stops cleanly.
"""

import re

from harness import *


def test(s):
    guide = Path(os.environ["CHECKOUT"], "docs/guides/cloud-fleet.md").read_text()
    leaves = "".join(re.findall(r"--leaves \d+", guide)[:1]).split()
    s.share({"plate": b"x" * (8 * MIB)})
    s.ok("admin", "mirror", "add", "show", "--to", "peer-1")
    s.ok("admin", "team", "add", "farm", "--devices", 2)
    cap = s.ok("admin", "grant", "show", "--to", "team:farm", "--passes", 500, *leaves)
    invitation = s.ok("admin", "invite", "--team", "farm", "--uses", 2000)
    for node in "a", "b":
        need(s.join(node, invitation).returncode == 0, "a join failed")
        fetch(s.gateway(node, cap) + "plate")
    need("peer-1" in [it["peer"] for it in s.units(cap)["held_by"]], "the mirror holds no unit")
    s.stop("peer-1", signal.SIGTERM if CONTROL else signal.SIGKILL)
    s.ok("a", "leave")
    need(s.join("c", invitation).returncode == 0, "the successor cannot join")
    until(15, lambda: s.run("c", "cat", cap, "plate").returncode == 0)
    done = s.run("c", "cat", cap, "plate")
    return done.returncode == 0, f"the successor's read, with the publisher up: {why(done)}"


main(test)
