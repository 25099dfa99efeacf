#!/usr/bin/env python3
"""`delegate --to team:T --passes 1` allows for one member, so one crash of a peer uses the count up.

A dispatcher that is no owner, and not in the team, is not told the team's size. It silently takes that
for 1. Twelve members divide 600 files, and their peer is killed once.

`--control` has the owner grant the same pass.
"""

import signal

from harness import CONTROL, Studio, Verdict, main
from harness.jobs import Job, plain_names

MEMBERS = [f"agent-{it}" for it in range(2, 14)]


def test(s: Studio) -> Verdict:
    names = plain_names(600)
    s.show({name: name.encode() for name in names})
    s.ok("admin", "team", "add", "farm")
    for member in MEMBERS:
        s.ok("admin", "team", "member", "farm", member)
    issue = ("peer-1", "grant", "show") if CONTROL else ("agent-1", "delegate", s.count(10**6))
    cap = s.ok(*issue, "--to", "team:farm", "--passes", 1)
    urls = [s.gateway(cap, device=member) for member in MEMBERS]

    def read(part: list[str]) -> list[Job]:
        return [Job(url, part[at :: len(urls)], 2, for_ever=False) for at, url in enumerate(urls)]

    jobs = read(names[:180])
    for job in jobs:
        job.wait()
    s.stop("peer-1", signal.SIGKILL)
    s.start("peer-1")
    jobs += read(names[180:])
    for job in jobs:
        job.wait()
    served, status = sum(job.served() for job in jobs), s.status(cap)
    figures = {it: status[it] for it in ("granted", "served", "forfeited", "state")}
    return served == len(names), f"{served} of {len(names)} files were read; {figures}"


main(test, agents=13)
