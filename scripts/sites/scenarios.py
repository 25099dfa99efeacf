"""Each scenario builds a world of sites, and yields figures with their targets."""

from __future__ import annotations

import json
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from world import MIB, Group, Network, late_percent, percentile, wait_until

WINDOW = 64


@dataclass
class Figure:
    name: str
    value: float
    at_most: float = float("inf")
    at_least: float = 0

    @property
    def holds(self) -> bool:
        return self.at_least <= self.value <= self.at_most


@dataclass
class Bench:
    binary: Path
    folder: Path

    def studio_and_cloud(
        self,
        ms: int,
        mbit: int = 0,
        queue_ms: int = 50,
        congestion: str = "cubic",
        grantors: tuple[str, ...] = ("studio",) * 3,
    ) -> tuple[Network, Group]:
        """With the devices `desk` in the studio, and `node` in the cloud."""
        network = Network(self.folder, ["studio", "cloud"], congestion)
        network.join("studio", "cloud", ms, mbit, queue_ms)
        group = Group(self.binary, self.folder, network, list(grantors))
        group.admit("desk", "studio")
        group.admit("node", "cloud")
        return network, group

    def three_sites(self, admin_at: str = "a") -> tuple[Network, Group]:
        """A grantor at each. The nearest majority of `a` and `b` is 40 ms away."""
        network = Network(self.folder, sorted("abc", key=lambda it: it != admin_at), "cubic")
        for one, other, ms in [("a", "b", 40), ("a", "c", 80), ("b", "c", 110)]:
            network.join(one, other, ms)
        return network, Group(self.binary, self.folder, network, list("abc"))


Figures = Iterator[Figure]


def own_mirrors(bench: Bench) -> Figures:
    """Two caches in the cloud among thirty in the studio, 20 ms away."""
    network, group = bench.studio_and_cloud(20)
    far, near = group.peers("studio", 30), group.peers("cloud", 2)
    group.share("reel", 16, 1)
    group.mirror("reel", far + near, "--on-demand")

    def farm() -> tuple[float, list[float]]:
        caps = [group.grant("reel", "node") for _ in range(12)]
        before = network.crossed("studio", "cloud")
        jobs = [group.job("node", cap, "reel", "100/s", 4, 64) for cap in caps]
        reads = [job.reads() for job in jobs]
        crossed = network.crossed("studio", "cloud") - before
        medians = [percentile(it, 0.5) for it in reads]
        return 100 * crossed / (sum(map(len, reads)) * 64 * 1024), medians

    farm()
    crossed, medians = farm()
    yield Figure("% of bytes that cross", crossed, at_most=1)
    yield Figure("worst job's median ms", max(medians), at_most=10)


def far_cache(bench: Bench) -> Figures:
    """The studio reads from its full mirror, before and after the cloud gets a cache."""
    network, group = bench.studio_and_cloud(40, 200)
    group.share("reel", 24, 2)
    group.mirror("reel", group.peers("studio", 1))
    cache = group.peers("cloud", 1)
    for when in ["before", "after"]:
        caps = [group.grant("reel", "desk") for _ in range(5)]
        before = network.crossed("studio", "cloud")
        jobs = [group.job("desk", cap, "reel", "100/s", 4, 16) for cap in caps[1:]]
        reads = [read for job in jobs for read in job.reads()]
        group.run("desk", "get", caps[0], bench.folder / when)
        yield Figure(f"p99 ms {when}", percentile(reads, 0.99), at_most=20)
        crossed = network.crossed("studio", "cloud") - before
        group.mirror("reel", cache, "--on-demand")
    yield Figure("MB that cross", crossed / 1e6, at_most=0.5)


def cold_caches(bench: Bench) -> Figures:
    """Sixteen jobs read the same files through eight cold caches. The source is the publisher, and
    then a full mirror in the studio while the publisher is off."""
    network, group = bench.studio_and_cloud(40, 1000)
    caches, store = group.peers("cloud", 8) + group.peers("studio", 2), group.peers("studio", 1)
    for share in ["publisher", "mirror"]:
        group.share(share, 16, 1)
        group.mirror(share, caches, "--on-demand")
    group.mirror("mirror", store)
    for share in ["publisher", "mirror"]:
        caps = [group.grant(share, "node") for _ in range(16)]
        if share == "mirror":
            group.stop("admin")
        before = network.crossed("studio", "cloud")
        jobs = [group.job("node", cap, share, "50/s", 4, 256) for cap in caps]
        reads = [read for job in jobs for read in job.reads()]
        times = (network.crossed("studio", "cloud") - before) / (16 * MIB)
        yield Figure(f"times that bytes cross from a {share}", times, at_most=1.3)
        yield Figure("% late", late_percent(reads))
        yield Figure("refused", sum(it.outcome != "ok" for it in reads), at_most=0)


def one_leaf(bench: Bench) -> Figures:
    """One job reads as fast as it can, beside two mirrors. The other sites have mirrors too."""
    _, group = bench.three_sites()
    group.admit("node", "a")
    group.share("reel", 32, 1)
    group.mirror("reel", group.peers("a", 2) + group.peers("b", 1) + group.peers("c", 1))
    reads = group.job("node", group.grant("reel", "node"), "reel", "128", 8, 4).reads(3)
    rate = sum(it.outcome == "ok" for it in reads) / 5
    yield Figure("% of a window for each round trip", 100 * rate / (WINDOW / 0.04), at_least=85)


def first_read(bench: Bench) -> Figures:
    """New jobs on a node that has run one, 150 ms from the grantors and beside a full mirror."""
    _, group = bench.studio_and_cloud(150)
    group.share("reel", 1, 1)
    group.mirror("reel", group.peers("cloud", 1))
    (bench.folder / "shares/reel/note.txt").write_text("text")
    group.publish("reel")
    caps = [group.grant("reel", "node") for _ in range(6)]
    waits = [group.time_ms("node", "cat", cap, "note.txt") for cap in caps]
    yield Figure("round trips of the node's first job", waits[0] / 150)
    yield Figure("round trips of the slowest later one", max(waits[1:]) / 150, at_most=2.5)


def too_fast(bench: Bench) -> Figures:
    """A job that is 150 ms from the grantors asks for 800 reads a second, beside an idle mirror.
    Its issuer then does as the job is told."""
    _, group = bench.studio_and_cloud(150)
    group.share("reel", 8, 1)
    group.mirror("reel", group.peers("cloud", 1))
    cap = group.grant("reel", "node")
    reads = group.job("node", cap, "reel", "800/s", 10, 4).reads()
    refusals = [it.outcome for it in reads if it.outcome != "ok"]
    yield Figure("refused", len(refusals), at_least=1)
    yield Figure("of them with no cure", sum("--windows" not in it for it in refusals), 0)
    for windows in [4, 8]:
        cap = group.grant("reel", "node")
        group.run("admin", "top-up", cap, "--windows", windows - 1)
        job = group.job("node", cap, "reel", "800/s", 12, 4)
        late = [read.due - job.began for read in job.reads() if late_percent([read])]
        yield Figure(f"seconds until {windows} windows keep up", max(late, default=0), at_most=2)
        yield Figure("p99 ms then", percentile(job.reads(6), 0.99), at_most=50)


def restart(bench: Bench, grantors_ms: int, readers_ms: int) -> Figures:
    """Each of three mirrors is stopped and started in turn, under light, busy and long reads."""
    network = Network(bench.folder, ["studio", "mirrors", "farm"], "cubic")
    network.join("studio", "mirrors", grantors_ms)
    network.join("studio", "farm", max(grantors_ms, readers_ms))
    network.join("mirrors", "farm", readers_ms, 2000)
    group = Group(bench.binary, bench.folder, network, ["studio"] * 3)
    group.admit("node", "farm")
    group.share("reel", 8, 2)
    mirrors = group.peers("mirrors", 3)
    group.mirror("reel", mirrors)
    group.stop("admin")
    kinds = {"light": ("10/s", 4, 9), "busy": ("150/s", 4, 3), "long": ("10/s", 256, 3)}
    jobs = {
        kind: [
            group.job("node", group.grant("reel", "node"), "reel", pace, 30, kib) for _ in range(n)
        ]
        for kind, (pace, kib, n) in kinds.items()
    }
    time.sleep(5)
    began, stops = time.monotonic(), []
    for mirror in mirrors:
        stopped_at = time.monotonic()
        group.stop(mirror)
        stops.append(time.monotonic() - stopped_at)
        group.start(mirror, "serve")
        time.sleep(2.5)
    ended = time.monotonic()
    for kind, of_kind in jobs.items():
        reads = [it for job in of_kind for it in job.reads() if began <= it.due < ended]
        yield Figure(f"late {kind} reads", sum(bool(late_percent([it])) for it in reads), at_most=0)
        yield Figure("slowest ms", max(it.ms for it in reads))
    yield Figure("seconds of the slowest stop", max(stops))


def restart_nearby(bench: Bench) -> Figures:
    return restart(bench, 1, 1)


def restart_far_from_grantors(bench: Bench) -> Figures:
    return restart(bench, 150, 1)


def restart_far_from_readers(bench: Bench) -> Figures:
    return restart(bench, 1, 80)


def far_leader(bench: Bench) -> Figures:
    """Two grantors are in the studio. Restarts give the lead to the third, 80 ms away."""
    _, group = bench.studio_and_cloud(80, grantors=("studio", "studio", "cloud"))
    group.share("reel", 8, 1)
    cap = group.grant("reel", "desk")

    def grants_ms() -> list[float]:
        words = ["grant", "reel", "--to", "desk", "--reads", 1]
        return [group.time_ms("admin", *words) for _ in range(20)]

    yield Figure("mean ms of a grant", statistics.mean(grants_ms()), at_most=40)
    # Whichever near grantor lacks an entry cannot win.
    tries = iter(range(5))
    while (leader := group.leader()) != "g2":
        assert next(tries, None) is not None, "the far grantor never kept the lead"
        other = "g1" if leader == "g0" else "g0"
        group.stop(other)
        group.grant("reel", "desk")
        group.stop(leader or "g1")
        group.start_grantor(other)
        group.grant("reel", "desk")
        group.start_grantor(leader or "g1")
        # It may lose the lead at once in an election, which would show nothing.
        time.sleep(1)
    job = group.job("desk", cap, "reel", "200/s", 12, 4)
    moved = wait_until(lambda: group.leader() in ("g0", "g1"), 12)
    yield Figure("seconds until the lead moves", moved, at_most=30)
    leaders = group.metric("g0", "grantor_leaders_total")
    yield Figure("% late meanwhile", late_percent(job.reads(2)), at_most=0)
    yield Figure("mean ms of a grant then", statistics.mean(grants_ms()), at_most=40)
    yield Figure("further moves", group.metric("g0", "grantor_leaders_total") - leaders, at_most=0)


def lossy_link(bench: Bench, congestion: str, at_least: float) -> Figures:
    """Only `run` is root's, as not every machine lets others mount."""
    network, group = bench.studio_and_cloud(40, 300, congestion=congestion)
    group.admit("root-node", "cloud")
    group.share("reel", 30, 12)
    group.share("film", 1, 360)
    network.lose("studio", "cloud", 0.1)
    for device in ["node-1", "node-2"]:
        group.admit(device, "cloud")
    gateway = group.command("node-2", "gateway", group.grant("film", "node-2"))
    served = subprocess.Popen(gateway, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    assert served.stdout
    url, script = served.stdout.readline().strip(), 'cat "$COUNTDOWN_INPUT"/*'
    tools = {
        "get": group.command("node", "get", group.grant("reel", "node"), bench.folder / "copy"),
        "cat": group.command("node-1", "cat", group.grant("film", "node-1"), "000.bin"),
        "run": group.command(
            "root-node", "run", group.grant("reel", "root-node"), "--", "sh", "-c", script
        ),
        "gateway": [*group.on("node-2"), "curl", "-s", "--noproxy", "*", f"{url}000.bin"],
    }
    for tool, command in tools.items():
        reader = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(4)
        before = network.crossed("studio", "cloud")
        time.sleep(4)
        rate = (network.crossed("studio", "cloud") - before) / 4e6
        reader.terminate()
        reader.wait()
        yield Figure(f"MB/s of {tool}", rate, at_least=at_least)


def loss(bench: Bench) -> Figures:
    """40 ms, 37 MB/s and 0.1% loss, between hosts whose default is CUBIC."""
    return lossy_link(bench, "cubic", 30)


def loss_without_bbr(bench: Bench) -> Figures:
    """The same where no socket may choose BBR."""
    return lossy_link(bench, "lock cubic", 16)


def copy_beside_farm(bench: Bench) -> Figures:
    """A farm reads from its own mirror, which copies another share through a queue of 100 ms."""
    _, group = bench.studio_and_cloud(40, 200, queue_ms=100)
    mirror = group.peers("cloud", 1)
    group.share("reel", 8, 1)
    group.mirror("reel", mirror)
    group.share("next", 24, 12)
    caps = [group.grant("reel", "node") for _ in range(4)]
    jobs = [group.job("node", cap, "reel", "600/s", 24, 4) for cap in caps]
    time.sleep(4)
    began = time.monotonic()
    group.mirror("next", mirror)
    ended = time.monotonic()
    reads = [read for job in jobs for read in job.reads() if began <= read.due < ended]
    yield Figure("% late", late_percent(reads), at_most=0.1)
    yield Figure("copy's % of the link", 100 * 24 * 12 * MIB / (ended - began) / 25e6, at_least=60)


def cut_off(bench: Bench, cuts_leader: bool) -> Figures:
    network, group = bench.three_sites(admin_at="c" if cuts_leader else "a")
    group.share("reel", 8, 1)
    group.mirror("reel", [peer for site in "abc" for peer in group.peers(site, 2)])
    for site in "abc":
        group.admit(f"node-{site}", site)
    wait_until(lambda: group.leader() in ("g0", "g1"), 10)
    cut = group.sites[group.leader() or "g0"] if cuts_leader else "c"
    rest = [site for site in "abc" if site != cut]
    holders = [f"node-{site}" for site in [*rest, cut, cut]]
    caps = [group.grant("reel", holder) for holder in holders]
    jobs = [
        group.job(it, cap, "reel", "200/s", 14, 4) for it, cap in zip(holders, caps, strict=True)
    ]
    time.sleep(4)
    for site in rest:
        network.lose(site, cut, 100)
    cut_at = time.monotonic()
    receipt = json.loads(group.run("admin", "--json", "revoke", caps[-1]))
    time.sleep(max(0, cut_at + 5 - time.monotonic()))
    for site in rest:
        network.lose(site, cut, 0)
    healed_at = time.monotonic()
    *others, inside, revoked = (job.reads(3) for job in jobs)
    yield Figure("% late elsewhere", late_percent(others[0] + others[1]), at_most=0.5)
    served = [it.ended for it in inside if it.outcome == "ok"]
    # Answers that had passed the router take up to 55 ms to arrive.
    yield Figure("served inside", sum(cut_at + 0.1 < it < healed_at for it in served), WINDOW)
    leak = sum(it.outcome == "ok" and it.ended > cut_at + 0.1 for it in revoked)
    yield Figure("leak", leak, at_most=min(WINDOW, receipt["outstanding"]))
    back = min((it for it in served if it > healed_at), default=float("inf"))
    yield Figure("seconds to recover", back - healed_at, at_most=1)


def site_cut_off(bench: Bench) -> Figures:
    """Each of three sites has a grantor, two mirrors and a job. The furthest is cut off for 5 s,
    and a second job there is revoked meanwhile."""
    return cut_off(bench, cuts_leader=False)


def leader_cut_off(bench: Bench) -> Figures:
    """The same for the leader's site."""
    return cut_off(bench, cuts_leader=True)


SCENARIOS: list[Callable[[Bench], Figures]] = [
    own_mirrors,
    far_cache,
    cold_caches,
    one_leaf,
    first_read,
    too_fast,
    restart_nearby,
    restart_far_from_grantors,
    restart_far_from_readers,
    far_leader,
    loss,
    loss_without_bbr,
    copy_beside_farm,
    site_cut_off,
    leader_cut_off,
]
