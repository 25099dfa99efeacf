"""The capabilities of a run, the pace of their reads, and their revocations."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from cluster import AGENTS, PEERS, until

TARGETS = [*range(PEERS), "any"]
# The size of a burst, and the milliseconds after it. The slow ones still hold units seconds later.
PACES = [(1, 10), (1, 30), (1, 45), (4, 40), (12, 120)]
RUSH = (16, 5)


@dataclass(eq=False)
class Cap:
    id: str
    holder: str
    parent: "Cap | None"
    revoked: bool = False

    def lineage(self):
        return [self] + (self.parent.lineage() if self.parent else [])


class Load:
    def __init__(self, cluster, random):
        self.cluster, self.random = cluster, random
        self.caps, self.doomed, self.counted = [], [], []

    def issue(self, reads, parent=None, pooled=False):
        """Returns a capability for each agent."""
        issuer = self.cluster.agents[parent.holder] if parent else self.cluster.admin
        words = ["delegate", parent.id] if parent else ["grant", "reel"]
        rows = issuer.must(*words, "--to", *AGENTS, "--reads", reads, *["--pooled"] * pooled)
        for row in rows:
            self.cluster.note("issue", cap=row["id"], reads=reads, parent=parent and parent.id)
        caps = [Cap(row["id"], row["holder"], parent) for row in rows]
        self.caps += caps
        return caps

    def pace(self, cap, targets, pace):
        """Reads at these targets, and no others."""
        for target in TARGETS:
            burst, gap = pace if target in targets else (0, 0)
            order = f"{cap.id} {target} {burst} {gap}\n"
            self.cluster.readers[cap.holder].stdin.write(order.encode())

    def begin_round(self):
        """Issues counts that last, counts that run out, and a family that shares one."""
        pick = self.random.randint
        first = len(self.caps)
        lasting = self.issue(10**6) + self.issue(10**6) + self.issue(10**6)
        parent, other = self.issue(pick(1400, 1800))
        children = self.issue(pick(330, 450), parent) + self.issue(pick(350, 900), parent, True)
        self.counted = [parent, other, *children, *self.issue(pick(330, 600))]
        self.counted += self.issue(pick(1, 70))
        self.doomed = lasting + [self.random.choice([parent, *children])]
        self.random.shuffle(self.doomed)
        for cap in self.caps[first:]:
            targets = self.random.sample(TARGETS, self.random.choice([1, 1, 2, 3]))
            self.pace(cap, targets, self.random.choice(PACES))
        time.sleep(self.random.uniform(0.5, 1))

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
        self.revoke_all([cap for cap in self.doomed if not cap.revoked][:how_many])
        cap, reads = self.counted[1], self.random.randint(1, 100)
        self.cluster.note("top_up", cap=cap.id, reads=reads)
        self.cluster.admin.call("top-up", cap.id, "--reads", reads)

    def end_round(self):
        """Reads the counts to their ends, then revokes everything, some of it again."""
        self.rush(self.counted)
        time.sleep(1.5)
        roots = [cap for cap in self.doomed + self.counted if cap.revoked or not cap.parent]
        self.revoke_all(list(dict.fromkeys(roots)))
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
        for cap in roots:
            start = time.monotonic_ns()
            self.cluster.note("tree", start=start, caps=self.cluster.admin.must("tree", cap.id))
