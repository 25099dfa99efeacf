#!/usr/bin/env python3
"""A member that was down while another was replaced must make a majority with the newcomer.

In the control it is back before the last member that it knows fails."""

from harness import main, within


def trial(s, control):
    s.found()
    s.kill("g3")
    s.ok("admin", "grantor", "add", s.grantor("g4"))
    s.ok("admin", "grantor", "remove", s.endpoints["g1"].split("@")[0])
    s.kill("g1")
    if control:
        s.start("g3")
        within(20, lambda: len({row.get("applied") for row in s.states().values()}) == 1)
        s.kill("g2")
    else:
        s.kill("g2")
        s.start("g3")
    works = within(8, lambda: s.run("admin", "invite", "anybody").returncode == 0)
    return works, f"with g3 and g4 running, the group works: {works}"


main(trial)
