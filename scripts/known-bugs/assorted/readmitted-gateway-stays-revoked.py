#!/usr/bin/env python3
"""A device leaves a team and is admitted again. Its running gateway stays revoked.

Control: the gateway is started again.
"""

import subprocess

from harness import CONTROL, Studio, main, need, until


def test(s: Studio) -> tuple[bool, str]:
    def reads() -> bool:
        return not subprocess.run(["curl", "-fs", url + "cut"], capture_output=True).returncode

    s.show({"cut": b"cut"})
    s.ok("admin", "team", "add", "farm")
    s.ok("admin", "team", "member", "farm", "agent-1")
    cap = s.ok("peer-1", "grant", "show", "--to", "team:farm", "--reads", 999)
    url = s.gateway(cap)
    need(reads(), "no first read")
    s.ok("admin", "team", "member", "farm", "agent-1", "--remove")
    need(until(20, lambda: not reads()), "no revocation")
    s.ok("admin", "team", "member", "farm", "agent-1")
    need(until(20, lambda: not s.cat(cap, "cut").returncode), "no new process reads")
    url = s.gateway(cap) if CONTROL else url
    is_back = until(5, reads)
    return is_back, "the gateway reads" if is_back else "the gateway is still refused"


main(test)
