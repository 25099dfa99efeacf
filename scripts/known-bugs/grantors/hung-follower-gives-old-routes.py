"""A follower whose disk hangs goes on naming a peer's old address, so entitled reads exit 6.

The other two grantors and the peer are well. `--control` leaves the disk alone.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, IP, Studio, Verdict, main, why

READERS = [f"agent-{n + 1}" for n in range(20)]


def test(studio: Studio) -> Verdict:
    studio.share("peer-1")
    follower = min(set(studio.grantors) - {studio.leader()})
    studio.stop(follower)
    studio.give_disk(follower, 128)
    studio.start(follower)
    studio.await_health()
    caps = {it: studio.ok("peer-1", "grant", "show", "--to", it, "--reads", 100) for it in READERS}

    if not CONTROL:
        studio.leave_behind(follower)
    studio.stop("peer-1")
    command = studio.nodes["peer-1"]["command"]
    command[command.index("--listen") + 1] = f"{IP}:7001"
    studio.start("peer-1")
    with ThreadPoolExecutor(4) as pool:
        reads = list(pool.map(lambda it: studio.run(it, "cat", caps[it], "plate"), READERS))
    failed = [why(it) for it in reads if it.returncode]
    return not failed, f"{len(failed)} of {len(reads)} reads failed {failed[:1]}"


main(test, agents=len(READERS))
