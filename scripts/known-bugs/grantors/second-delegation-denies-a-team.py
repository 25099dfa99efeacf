"""A dispatcher with the default limit on leaves delegates twice to a team of seven. Members are then denied.

`--control` has each member read before the second delegation, which is then refused, as it should be.
"""

from harness import CONTROL, Studio, Verdict, main, need, why

MEMBERS = [f"agent-{n}" for n in range(2, 9)]


def test(s: Studio) -> Verdict:
    s.show({"plate": b"plate"})
    s.ok("admin", "team", "add", "farm")
    for member in MEMBERS:
        s.ok("admin", "team", "member", "farm", member)
    grant = s.ok("peer-1", "grant", "show", "--to", "agent-1", "--reads", 1000)
    delegate = "agent-1", "delegate", grant, "--to", "team:farm", "--reads", 100
    jobs = [s.ok(*delegate)]
    for member in MEMBERS if CONTROL else []:
        s.ok(member, "cat", jobs[0], "plate")
    second = s.run(*delegate)
    need(second.returncode in (0, 4), why(second))
    jobs = second.stdout.decode().split() + jobs
    reads = [s.run(member, "cat", job, "plate") for job in jobs for member in MEMBERS]
    denied = [why(it) for it in reads if it.returncode]
    return not denied, f"{len(jobs)} delegations succeeded, and these reads failed: {denied}"


main(test, agents=8)
