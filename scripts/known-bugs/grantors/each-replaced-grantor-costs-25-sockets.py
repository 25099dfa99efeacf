#!/usr/bin/env python3
"""The leader dials every grantor that was ever removed, for ever, with 25 sockets for each.

Ten grantors are replaced one by one, as the manual says, and their machines are destroyed. So their
addresses no longer answer. The leader's open files grow with each.

`--control` leaves the old machines on, so that each dial is refused at once.
"""

import os
import time

from harness import Verdict, system
from harness.by_hand import GRANTORS, Site, main

REPLACED = 10


def trial(site: Site, control: bool) -> Verdict:
    def leaders_files() -> int:
        folder, most = f"/proc/{site.running[site.leader()].pid}/fd", 0
        for _ in range(100):
            most = max(most, len(os.listdir(folder)))
            time.sleep(0.05)
        return most

    site.found()
    system("nft", "add table ip gone; add chain ip gone in { type filter hook input priority 0; }")
    members, before = list(GRANTORS), leaders_files()
    for number in range(REPLACED):
        members.append(f"new-{number}")
        site.ok("admin", "grantor", "add", site.grantor(members[-1]))
        old = members.pop(0)
        key, address = site.endpoints[old].split("@")
        site.ok("admin", "grantor", "remove", key)
        site.stop(old)
        if not control:
            system("nft", f"add rule ip gone in tcp dport {address.split(':')[1]} drop")
    time.sleep(15)
    after = leaders_files()
    return after < before + 3 * REPLACED, f"the leader had {before} open files, and now has {after}"


main(trial)
