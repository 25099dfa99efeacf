#!/usr/bin/env python3
"""One member's windows take the leaves that a delegation counted for the other members.

A coordinator delegates to a team of three with `--windows 16`, under a grant with the default limit
on leaves. `delegate` finds room for the team and each member, and exits with 0. Nobody delegates or
joins after that. One member runs a busy job, which opens windows by itself. The others' first reads
are then denied with exit 4, also after that job has ended.

`--control` leaves out `--windows`.
"""

from harness import CONTROL, Studio, Verdict, main, need, until, why
from harness.jobs import Job, plain_names

MEMBERS = "agent-2", "agent-3", "agent-4"


def test(s: Studio) -> Verdict:
    names = plain_names(600)
    s.show({name: name.encode() for name in names})
    s.ok("admin", "team", "add", "farm")
    for name in MEMBERS:
        s.ok("admin", "team", "member", "farm", name)
    terms = "--to", "team:farm", "--reads", 50_000, *([] if CONTROL else ["--windows", 16])
    delegated = s.run("agent-1", "delegate", s.count(100_000), *terms)
    if delegated.returncode in (2, 4) and not CONTROL:
        return True, f"the delegation was refused: {why(delegated)}"
    cap = need(delegated.stdout.decode().strip(), f"`delegate`: {why(delegated)}")

    job = Job(s.gateway(cap, "--cache-mib", 0, "--disk-cache", 0, device=MEMBERS[0]), names, 8)
    need(until(40, lambda: job.served() > 600), "the job reads too slowly")
    job.end()
    s.started[-1].terminate()
    reads = {name: s.run(name, "cat", cap, names[0]) for name in MEMBERS[1:]}
    denied = {name: why(done) for name, done in reads.items() if done.returncode}
    return not denied, f"members that cannot read: {denied}"


main(test, agents=4)
