"""The capabilities of a run, the pace of their reads, and their revocations."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from cluster import AGENTS, FILE_BYTES, PEERS, Node, until
from publisher import SHOW_BYTES

TARGETS = [*range(PEERS), "any"]
# The size of a burst, and the milliseconds after it. The slow ones still hold units seconds later.
PACES = [(1, 10), (1, 30), (1, 45), (4, 40), (12, 120)]
RUSH = (16, 5)
# At one peer, this earns a reserve of a few hundred units, which only checks let it spend.
STEADY = (3, 10)


@dataclass(eq=False)
class Cap:
    id: str
    holder: str
    parent: "Cap | None"
    share: str
    reads: int
    revoked: bool = False

    def lineage(self):
        return [self] + (self.parent.lineage() if self.parent else [])


class Load:
    def __init__(self, cluster, random, writers):
        self.cluster, self.random, self.writers = cluster, random, writers
        self.caps, self.doomed, self.counted, self.steady = [], [], [], []

    def issue(self, reads, parent=None, *options, to=AGENTS):
        """Returns a capability for each agent. Only those that `--follow` are for the show."""
        share = parent.share if parent else "show" if "--follow" in options else "reel"
        issuer = self.cluster.agents[parent.holder] if parent else self.cluster.admin
        words = ["delegate", parent.id] if parent else ["grant", share]
        terms = {"reads": reads, "share": share, "pinned": "--pin" in options}
        terms |= {"parent": parent and parent.id, "start": time.monotonic_ns()}
        terms["pooled"] = "--pooled" in options
        rows = issuer.must(*words, "--to", *to, "--reads", reads, *options)
        for row in rows:
            self.cluster.note("issue", cap=row["id"], holder=row["holder"], **terms)
        caps = [Cap(row["id"], row["holder"], parent, share, reads) for row in rows]
        self.caps += caps
        return caps

    def pace(self, cap, targets, pace):
        """Reads at these targets, and no others."""
        for target in TARGETS:
            self.order(cap, target, *pace if target in targets else (0, 0))

    def order(self, cap: Cap, target: int | str, burst: int, gap_ms: int) -> None:
        file = f"{SHOW_BYTES} versions" if cap.share == "show" else FILE_BYTES
        order = f"{cap.id} {target} {burst} {gap_ms} {file}\n"
        self.cluster.readers[cap.holder].stdin.write(order.encode())

    def begin(self) -> None:
        """Issues followers that are never revoked. Without any, the ledger forgets old versions."""
        for cap in self.issue(10**6, None, "--follow"):
            self.pace(cap, ["any"], (1, 45))
        self.lister = self.caps[0]
        self.caps.clear()

    def list_the_show(self) -> None:
        rows = self.cluster.agents[self.lister.holder].must("ls", self.lister.id)
        self.cluster.note("listing", names=[row["name"] for row in rows])

    def begin_round(self):
        """Issues counts that last, counts that run out, a family that shares one, and followers."""
        pick = self.random.randint
        first = len(self.caps)
        lasting = self.issue(10**6) + self.issue(10**6) + self.issue(10**6)
        parent, other = self.issue(pick(1400, 1800))
        children = self.issue(pick(330, 450), parent)
        children += self.issue(pick(350, 900), parent, "--pooled")
        self.counted = [parent, other, *children, *self.issue(pick(330, 600))]
        self.counted += self.issue(pick(1, 70))
        followers = self.issue(10**6, None, "--follow")
        kind = self.random.choice([[], ["--pin"], ["--pooled"]])
        self.counted += self.issue(pick(330, 600), followers[0], *kind, to=AGENTS[:1])
        self.doomed = lasting + followers + [self.random.choice([parent, *children])]
        self.random.shuffle(self.doomed)
        for cap in self.caps[first:]:
            targets = self.random.sample(TARGETS, self.random.choice([1, 1, 2, 3]))
            self.pace(cap, targets, self.random.choice(PACES))
        self.steady = self.start_steady_jobs()
        time.sleep(self.random.uniform(0.5, 1))
        self.pace(self.start_job(other), self.random.sample(TARGETS, 2), self.random.choice(PACES))

    def start_steady_jobs(self) -> list[Cap]:
        caps = self.issue(10**6)
        for cap in caps:
            self.pace(cap, [self.random.randrange(len(self.cluster.copies))], STEADY)
        return caps

    def start_job(self, parent: Cap) -> Cap:
        """Delegates to one holder, as a scheduler does."""
        [job] = self.issue(self.random.randint(330, 600), parent, to=AGENTS[1:])
        self.counted.append(job)
        return job

    def try_to_revoke(self, cap):
        self.cluster.note("ask_to_revoke", cap=cap.id)
        start = time.monotonic_ns()
        receipt, end = self.cluster.admin.call("revoke", cap.id)
        if receipt:
            self.cluster.note("revoke", cap=cap.id, start=start, end=end, receipt=receipt)
            if not cap.revoked:
                self.rush([other for other in self.caps if cap in other.lineage()])
            cap.revoked = True
        return receipt

    def rush(self, caps):
        """Asks every peer for all that it will give."""
        for cap in caps:
            self.pace(cap, TARGETS, RUSH)

    def revoke_all(self, caps):
        def revoke(cap):
            until(f"revoking {cap.id}", lambda: self.try_to_revoke(cap))

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(revoke, caps))

    def revoke(self, how_many=4):
        """Revokes some capabilities, and tops up a count."""
        self.writers.revoke_soon()
        caps = [cap for cap in self.doomed if not cap.revoked][:how_many]
        self.revoke_all([cap for cap in self.steady if not cap.revoked][:1] + caps)
        if caps:
            self.look("look", caps[-1], self.cluster.agents[caps[-1].holder])
        self.top_up(self.counted[1], self.random.randint(1, 100))

    def top_up(self, cap: Cap, reads: int) -> None:
        self.cluster.note("top_up", cap=cap.id, reads=reads)
        if self.cluster.admin.call("top-up", cap.id, "--reads", reads)[0]:
            self.cluster.note("topped_up", cap=cap.id, reads=reads)

    def is_spent(self, cap: Cap) -> bool:
        [view] = self.cluster.admin.must("tree", cap.id)
        return view["free"] + view["outstanding"] == 0

    def look(self, kind: str, cap: Cap, asker: Node) -> list[dict]:
        """Records the figures of a subtree, as a grantor tells them to `asker`."""
        start, views = time.monotonic_ns(), asker.must("tree", cap.id)
        self.cluster.note(kind, start=start, caps=views)
        return views

    def end_round(self):
        """Reads the counts to their ends, then revokes everything, some of it again."""
        self.rush(self.counted)
        time.sleep(1.5)
        roots = [cap for cap in self.doomed + self.counted if cap.revoked or not cap.parent]
        self.revoke_all(list(dict.fromkeys(roots + self.steady)))
        time.sleep(0.3)
        # The earlier ones are still asked for, slowly, to see whether a later fault revives them.
        for cap in self.caps:
            is_probed = cap in self.doomed or self.random.random() < 30 / len(self.caps)
            self.pace(cap, [self.random.randrange(PEERS)] * is_probed, (1, 200))

    def finish(self):
        """Revokes everything once more, and records the group's own figures."""
        roots = [cap for cap in self.caps if not cap.parent]
        self.revoke_all(roots)
        time.sleep(3)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda cap: self.look("tree", cap, self.cluster.admin), roots))
