"""After a leader with a hung disk has handed over, `status` shows two leaders for as long as the disk hangs.

`--control` wakes the disk once another grantor leads.
"""

import json

from harness import CONTROL, Studio, Verdict, main, need, until


def test(s: Studio) -> Verdict:
    def leaders() -> list[str]:
        s.run("admin", "limit", "admin", "--connections", 2000)
        rows = json.loads(s.run("admin", "--json", "status").stdout.splitlines()[0])["grantors"]
        return [it["address"] for it in rows if it["state"] == "leader"]

    s.give_grantors_disks()
    first = s.leader()
    s.hang_disk(first)
    need(until(30, lambda: set(leaders()) - {s.address(first)}), "no other grantor took the lead")
    if CONTROL:
        s.wake_disks()
    has_one = until(15, lambda: len(leaders()) == 1)
    return has_one, f"after the handover, `status` gives these leaders: {leaders()}"


main(test)
