"""A team member's `delegate` with no `--pooled` sets no read aside, and may pass its parent's count.

The job that was given 5 of 10 reads gets none. `--control` grants to the device and not its team.
"""

from harness import CONTROL, Studio, Verdict, main


def test(studio: Studio) -> Verdict:
    studio.share("peer-1")
    studio.team("farm", "agent-1", "agent-2")
    holder = "agent-1" if CONTROL else "team:farm"
    cap = studio.ok("peer-1", "grant", "show", "--to", holder, "--reads", 10)
    large = studio.run("agent-1", "delegate", cap, "--to", "agent-2", "--reads", 100_000)
    given = studio.run("agent-1", "delegate", cap, "--to", "agent-2", "--reads", 5)
    if given.returncode:
        return (
            large.returncode != 0,
            f"the delegations exited {large.returncode} and {given.returncode}",
        )
    own = sum(not studio.run("agent-1", "cat", cap, "plate").returncode for _ in range(10))
    job = studio.run("agent-2", "cat", given.stdout.strip(), "plate")
    saw = (
        f"delegating 100,000 of 10 reads exited {large.returncode}; after delegating 5, the parent"
        f" read {own}, and the job's first read exited {job.returncode}"
    )
    return large.returncode != 0 and job.returncode == 0, saw


main(test)
