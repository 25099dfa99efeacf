"""A run's record, and what follows from it: the forest of capabilities, and who could reach whom when."""

import bisect
import gzip
import itertools
import json
import sys
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field
from pathlib import Path

from world import AGENTS, CACHES, CROWD, FOLDERS, GRANTORS, MIRRORS, RELAYS

NEVER = float("inf")
COUNT = 2**53  # The largest count.
S = 1_000_000
REFILL = S // 5
SETTLE = 2 * S  # "Calm" begins this long after the last fault.
WEATHER = ["healed", "all_peers_funded", "a_peer_away"]
UNKNOWN = {
    "NoMajority",
    "Overloaded",
    "StaleRequest",
    "Unavailable",
}  # The command may have taken effect, or may yet.
Reply = namedtuple("Reply", "sent done cap peer outcome version", defaults=[0])
Read = namedtuple(
    "Read",
    "start end reader cap outcome folder file offset length got crc stamp version way",
    defaults=[0, 0, "plain"],
)


def load(folder):
    events = [json.loads(line) for line in open(Path(folder) / "events.jsonl")]
    peers, replies, reads, same = (
        next(e for e in events if e["event"] == "setup")["peers"],
        [],
        [],
        sys.intern,
    )
    path = Path(folder) / "reads.txt"
    for line in open(path) if path.exists() else gzip.open(f"{path}.gz", "rt"):
        w = line.split()
        if w[0] == "X":
            replies.append(
                Reply(int(w[3]), int(w[4]), same(w[1]), peers[w[2]], same(w[5]), *map(int, w[6:]))
            )
        elif w[0] == "F":
            events.append(
                {
                    "event": "free_proof",
                    "cap": w[1],
                    "peer": peers[w[2]],
                    "began": int(w[3]),
                    "t": int(w[4]),
                    "outcome": w[5],
                }
            )
        elif w[0] == "W":
            events.append(
                {
                    "event": "window_held",
                    "cap": w[1],
                    "began": int(w[2]),
                    "t": int(w[3]),
                    "names": w[4:],
                }
            )
        elif w[0] == "Q":
            events.append(
                {"event": "requests", "cap": w[1], "peer": peers[w[2]], "count": int(w[3])}
            )
        elif w[0] == "J":
            events.append({"event": "hiccup", "began": int(w[1]), "t": int(w[2])})
        else:
            reads.append(
                Read(
                    int(w[3]),
                    int(w[4]),
                    int(w[1]),
                    same(w[2]),
                    same(w[5]),
                    *map(int, w[6:-1]),
                    same(w[-1]),
                )
            )
    return Record(events, replies, reads)


@dataclass(eq=False)
class Cap:
    id: str
    parent: "Cap | None"
    holder: str
    count: int
    folders: set
    made: dict  # The call that made it.
    renews: "Cap | None" = None
    living: bool = False
    pin: "dict | None" = (
        None  # For one of the living share that does not follow: the call that chose its version.
    )
    renewal: "Cap | None" = None
    copies: int = 1  # How many of a crowd it stands for.
    is_window: bool = False  # Its holder's library opened it, and reads under it for its parent.
    children: list = field(default_factory=list)
    served: list = field(default_factory=list)  # Replies, in the order sent.
    aimed: list = field(default_factory=list)  # Calls that may have revoked it directly.
    dead: float = NEVER  # When a revocation of it or an ancestor was first acknowledged.

    def lineage(self):
        return [self] + (self.parent.lineage() if self.parent else [])

    def onward(self):
        """It and all that replaced it."""
        return [self] + (self.renewal.onward() if self.renewal else [])

    def earlier(self):
        """All that it replaced."""
        return [self.renews] + self.renews.earlier() if self.renews else []

    def subtree(self):
        return [self] + [cap for child in self.children for cap in child.subtree()]

    def windows(self):
        """It and its further windows."""
        return [self] + [child for child in self.children if child.is_window]

    def after(self, time):
        return self.served[bisect.bisect_right(self.served, (time, NEVER)) :]

    def doomed(self, but=None):
        """When a revocation that may cover it was first sent."""
        return min(
            (c["sent"] for cap in self.lineage() for c in cap.aimed if c is not but), default=NEVER
        )


class Record:
    def __init__(self, events, replies, reads):
        self.events, self.reads = events, sorted(reads)
        self.setup = self.of("setup")[0]
        self.features = self.setup.get("features", [])
        # A liar has the bytes anyway. What is counted is what the honest peers serve.
        self.liar = self.setup.get("liar")
        self.replies, self.lies = (
            sorted(x for x in replies if x.peer != self.liar),
            [x for x in replies if x.peer == self.liar],
        )
        terms = {e["term"]: e["t"] for e in reversed(self.of("role")) if e.get("term")}
        self.elections = sorted(terms.values())[1:]  # When each later term was first seen.
        self.phase = {e["name"]: e["t"] for e in self.of("phase")}
        self.calls = sorted(self.of("call"), key=lambda c: c["done"])
        self.faults = [f for f in self.of("fault") if f.get("nodes") or f.get("pairs")]
        self.readers = {c["reader"]: c for c in self.ops("read")}
        self.served = [x for x in self.replies if x.outcome == "ok"]
        self.grow_forest()

    def of(self, kind):
        return [e for e in self.events if e["event"] == kind]

    def ops(self, *ops, outcomes=None):
        return [
            c
            for c in self.calls
            if c["op"] in ops and (outcomes is None or c["outcome"] in outcomes)
        ]

    def labelled(self, op, label):
        return [
            row
            for c in self.ops(op, outcomes={"ok"})
            if c.get("label") == label
            for row in c["value"]
        ]

    def when(self, time):
        return f"{(time - self.setup['t']) / 1e6:.3f}s"

    def grow_forest(self):
        self.caps, self.audit = {}, self.labelled("audit", "final")
        renewed = {row["cap"]: row["units"] for row in self.audit if row["action"] == "renewed"}
        # A restored group's ids must be new ones.
        self.reissued = []
        for c in self.ops("grant", "delegate", "renew", outcomes={"ok"}):
            old = self.caps.get(c.get("cap"))
            if c["op"] == "renew":
                # Only the ledger knows this count, so the old and new together are also held to the old one.
                made = [
                    Cap(
                        c["value"][0],
                        old.parent,
                        old.holder,
                        renewed.get(c["value"][0], 0),
                        old.folders,
                        c,
                        old,
                        old.living,
                        old.pin,
                    )
                ]
                old.renewal = made[0]
            else:
                folders = {int(path[1:]) for path in c["scope"]} if c["scope"] else set(FOLDERS)
                living, pin = (
                    old.living if old else c.get("follow", False),
                    old and old.pin or (c if c.get("pin") else None),
                )
                holders = [(to, 1) for to in c["to"]] + [(CROWD, c.get("copies"))]
                made = [
                    Cap(id, old, to, c["reads"], folders, c, None, living, pin, copies=copies)
                    for id, (to, copies) in zip(c["value"], holders)
                ]
            for cap in made:
                self.reissued += [cap.id] * (cap.id in self.caps)
                self.caps[cap.id] = cap
                cap.parent and cap.parent.children.append(cap)
        # No call of ours returns a window. It is taken to be as old as its parent, and to have no count.
        for row in self.audit:
            if row["action"] == "window_opened":
                leaf = self.caps[row["parent"]]
                made = {key: leaf.made[key] for key in ("sent", "done")} | {"pooled": True}
                self.caps[row["cap"]] = window = Cap(
                    row["cap"], leaf, leaf.holder, COUNT, leaf.folders, made, is_window=True
                )
                window.living, window.pin = leaf.living, leaf.pin
                leaf.children.append(window)
        for x in self.served:
            self.caps[x.cap].served.append(x)
        waits = [
            {
                "op": "wait",
                "cap": e["args"][2],
                "sent": e["sent"],
                "done": e["t"],
                "outcome": "NoMajority" if e["code"] else "ok",
            }
            for e in self.of("cli")
            if e["args"][1:2] == ["revoke"]
        ]
        self.receipts = []  # (call, the capabilities that it certainly covers, its receipt)
        for c in (
            self.ops("revoke", "renew", "revoke_holder", "remove", outcomes=UNKNOWN | {"ok"})
            + waits
        ):
            ok = c["outcome"] == "ok"
            # A revoked capability is never renewed. So every renewal that succeeded came first, whenever it was answered.
            maybe = tops = (
                []
                if "cap" not in c
                else [self.caps[c["cap"]]]
                if c["op"] == "renew"
                else self.caps[c["cap"]].onward()
            )
            if "name" in c:
                maybe = [
                    cap
                    for cap in self.caps.values()
                    if cap.holder == c["name"] and (cap.made["sent"] < c["done"] or not ok)
                ]
                tops = [cap for cap in maybe if cap.made["done"] < c["sent"]]
            for cap in maybe:
                cap.aimed.append(c)
            covered = {cap for top in tops for cap in top.subtree()} if ok else set()
            for cap in covered:
                cap.dead = min(cap.dead, c["done"])
            if ok and c["op"] != "wait":
                self.receipts.append(
                    (c, covered, c["value"][1] if c["op"] == "renew" else c["value"])
                )
        self.views = [
            (c, view) for c in self.ops("show", "tree", outcomes={"ok"}) for view in c["value"]
        ]
        for c, view in self.views:
            if (
                view["state"] == "revoked"
                and view["id"] in self.caps
                and c["done"] < self.caps[view["id"]].dead
            ):
                for cap in self.caps[view["id"]].subtree():
                    cap.dead = min(cap.dead, c["done"])


class Timeline:
    """The run cut into slices, within each of which no fault begins or ends."""

    def __init__(self, record):
        self.r, self.changes, self.roles, self.rot = (
            record,
            record.of("members"),
            record.of("role"),
            record.of("rot"),
        )
        self.causes = {}
        first, last = record.phase["storm"], record.phase.get("restore", record.phase["end"])
        times = [t for f in record.faults for t in f["times"]] + [
            e["t"] for e in self.changes + self.roles + self.rot
        ]
        times += [e["began"] for e in self.changes]
        self.edges = sorted({first, last} | {t for t in times if first < t < last})
        self.slices = list(zip(self.edges, self.edges[1:]))
        merged = min((e["t"] for e in record.of("batches") if e["merged"]), default=NEVER)
        self.starved = [
            self.without_majority(t, "mergers" in record.features or merged < end + S)
            for t, end in self.slices
        ]
        # A new run has no seat at a merger.
        self.starved_at_start = [self.without_majority(t, False) for t, _ in self.slices]
        self.weather = [self.conditions(t) for t, _ in self.slices]

    def state(self, t, certain):
        a, b = (1, 2) if certain else (0, 3)
        faults = [
            f
            for f in self.r.faults
            if f["times"][a] <= t < f["times"][b]
            and not (certain and f["kind"] in ("lossy", "resets"))
        ]
        gone = {
            n
            for f in self.r.faults
            if f.get("destroyed") and f["times"][1] <= t
            for n in f["nodes"]
        }
        down = {n for f in faults for n in f.get("nodes", [])} | gone
        return faults, down, gone, {tuple(p) for f in faults for p in f.get("pairs", [])}

    def member_sets(self, t):
        sets = [frozenset(self.r.setup["members"])]
        for e in self.changes:
            if e["began"] <= t:
                changed = [s | {e["node"]} if e["verb"] == "add" else s - {e["node"]} for s in sets]
                sets = changed if e["t"] <= t and e["code"] == 0 else sets + changed
        return sets

    def without_majority(self, t, mergers):
        """The peers that certainly have no majority, and "admin" if nobody has."""
        _, down, _, cut = self.state(t, certain=True)
        useful = set()
        for members in self.member_sets(t):
            up = members - down
            for leader in up:
                if 2 * sum((leader, g) not in cut for g in up) > len(members):
                    useful |= {
                        g
                        for g in GRANTORS
                        if g not in down and not {(leader, g), (g, leader)} <= cut
                    }
        reaches = lambda n, others: any((n, m) not in cut and (m, n) not in cut for m in others)
        merging = [p for p in MIRRORS if mergers and p not in down and reaches(p, useful)]
        return frozenset(
            n
            for n in [*MIRRORS, "admin"]
            if not reaches(n, useful) and (n == "admin" or not reaches(n, merging))
        )

    def conditions(self, t):
        """For each agent: 0 no fault at all; 1 faults, but every peer has a majority and reaches the agent; 2 some peer
        is away, but each folder has a good mirror with a majority; 3 reads are not owed. For "admin": 0, 1 or 3."""
        faults, down, gone, cut = self.state(t, certain=False)
        sets = self.member_sets(t)
        if not faults and len(sets) == 1:
            return defaultdict(int)
        recovering = {
            n
            for n, role in {e["node"]: e["role"] for e in self.roles if e["t"] <= t}.items()
            if role == "recovering"
        }
        linked = lambda a, b: (a, b) not in cut and (b, a) not in cut
        cores = [
            {
                g
                for group in itertools.combinations(
                    members - down - recovering, len(members) // 2 + 1
                )
                if all(linked(a, b) for a, b in itertools.combinations(group, 2))
                for g in group
            }
            for members in sets
        ]
        funded = lambda n: n not in down and all(any(linked(n, g) for g in core) for core in cores)
        relayed = lambda p, agent: (
            "relays" not in self.r.features
            or any(r not in down and linked(p, r) and linked(r, agent) for r in RELAYS)
        )
        rotten = {(e["node"], e["folder"]) for e in self.rot if e["t"] <= t}
        result = {"admin": 1 if funded("admin") else 3}
        for agent in AGENTS:
            good = {p for p in MIRRORS if funded(p) and linked(p, agent) and relayed(p, agent)}
            copies = good - CACHES.keys() if "on-demand" in self.r.features else good
            owed = funded(agent) and all(
                any(f in MIRRORS[p] and (p, f) not in rotten for p in copies) for f in FOLDERS
            )
            result[agent] = (
                3
                if not owed
                else 1
                if good >= MIRRORS.keys() - gone and not any(f.get("destroyed") for f in faults)
                else 2
            )
        return result

    def cause(self, start, end, settle):
        """The kind of fault that was being played then, or was last. "several" if more than one kind."""
        slot = start // 10_000, end // 10_000
        if slot not in self.causes:
            spans = [(f["times"][0], f["times"][3], f.get("cause")) for f in self.r.faults] + [
                (e["began"], e["t"], "members") for e in self.changes
            ]
            kinds = {kind for a, b, kind in spans if a <= end and start <= b}
            kinds -= {"members"} if kinds & {"replace_member", "change_members"} else set()
            last = max(
                ((b, str(kind)) for a, b, kind in spans if start - settle <= b <= start),
                default=(0, "none"),
            )[1]
            self.causes[slot] = "several" if len(kinds) > 1 else str(kinds.pop()) if kinds else last
        return self.causes[slot]

    def spans(self, flags):
        """The longest stretches of slices that are flagged."""
        groups = (
            list(g)
            for flag, g in itertools.groupby(zip(self.slices, flags), key=lambda pair: pair[1])
            if flag
        )
        return [(g[0][0][0], g[-1][0][1]) for g in groups]

    def worst(self, who, start, end):
        low, high = (
            max(0, bisect.bisect_right(self.edges, start) - 1),
            bisect.bisect_right(self.edges, end),
        )
        return max((w[who] for w in self.weather[low:high]), default=3)
