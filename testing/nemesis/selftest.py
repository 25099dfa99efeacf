"""Proves the checker: a made-up sound record passes, and each fault planted in it trips the check meant for it."""

import sys
import zlib
from collections import Counter

from check import Checker
from record import COUNT, Read, Record, Reply, S
from world import GRANTORS, MIRRORS, content, living_content

CRC = zlib.crc32(content(1, 0, 0)[:16])


class Story:
    """T is read all along. R (300) has a reserved child A (200) and a pooled child B (50). A is revoked at 10 s
    with 64 out, all of which are served. p1 is cut off from 20 to 22 s, and restarts at 21 s.
    Versions 1 to 4 come at 0, 1, 8 and 14 s. F and G follow from 2 s, and G is revoked at 12 s. A backup is taken at 16 s."""

    def __init__(self):
        self.events, self.replies, self.reads = [], [], []
        self.note("setup", 0, seed=1, members=GRANTORS[:3])
        for name, t in {"storm": 0, "stop": 30, "end": 40}.items():
            self.note("phase", t, name=name)
        self.audit = []
        for op, parent, id, to, reads in [
            ("grant", None, "T", "a0", 10**6),
            ("grant", None, "R", "a1", 300),
            ("delegate", "R", "A", "a2", 200),
            ("delegate", "R", "B", "a3", 50),
        ]:
            self.call(
                op, 0, [id], to=[to], reads=reads, scope=["f0"], **{"cap": parent} if parent else {}
            )
            self.row(
                op + "d" if parent else "granted",
                id,
                reads,
                parent=parent,
                device=to,
                served={"T": 3000, "A": 164, "B": 50}.get(id, 0),
            )
        self.call("read", 0, True, by="a0", reader=1, cap="T", role="steady", mode="library")
        self.call("read", 0, True, by="a2", reader=2, cap="A", role="churn", mode="library")
        self.drain = self.call(
            "read", 0, True, by="a3", reader=3, cap="B", role="drain", mode="drain"
        )
        (
            self.serve("T", 0, 3000, "p0", step=0.01),
            self.serve("A", 5, 100),
            self.serve("A", 10.1, 64),
            self.serve("B", 6, 50),
        )
        self.receipt = {"revoked": 1, "outstanding": 64, "held_by": [{"peer": "p1", "units": 64}]}
        self.call("revoke", 10, self.receipt, cap="A"), self.row("revoked", "A", 64)
        self.call("fence", 11, {"outstanding": 0}, cap="A")
        for t in range(1, 30):
            (
                self.call("top_up", t, None, cap="T", reads=1, canary=True),
                self.row("topped_up", "T", 1),
            )
            self.call("show", t, [], cap="T", canary=True)
        (
            self.fault("cut", 20, 22, pairs=[["p1", g] for g in GRANTORS]),
            self.fault("kill", 20.9, 21, nodes=["p1"]),
        )
        self.views = {
            "T": self.view(
                "T", None, "live", 3000, granted=10**6 + 29, free=10**6 + 29 - 3000, served=3000
            ),
            "R": self.view("R", None, "live", 214, granted=300, free=86, delegated=164, served=50),
            "A": self.view("A", "R", "revoked", 164, granted=200, served=164, returned=36),
            "B": self.view("B", "R", "exhausted", 50, granted=50, served=50) | {"pooled": True},
        }
        for number, t in enumerate([0, 1, 8, 14], 1):
            files = [[0, 0]] + [[0, 3]] * (number == 1)
            self.note(
                "published",
                t + 0.01,
                number=number,
                numbered=number,
                began=int(t * S),
                sent=int(t * S),
                files=files,
                root=f"root{number}",
            )
        for reader, id, number, state in (5, "F", 4, "live"), (6, "G", 3, "revoked"):
            (
                self.call("grant", 2, [id], to=["a0"], reads=100, scope=None, follow=True),
                self.row("granted", id, 100, parent=None, device="a0", served=0),
            )
            self.call(
                "read",
                2,
                True,
                by="a0",
                reader=reader,
                cap=id,
                role="follower" if id == "F" else "wanderer",
                mode="follow",
            )
            self.views[id] = self.view(
                id, None, state, 0, granted=100, **{"free" if state == "live" else "returned": 100}
            )
            self.views[id] |= {
                "follows": True,
                "terms": {"for_mirror": False, "root": f"root{number}"},
            }
        (
            self.follow("F", 3, 2),
            self.follow("G", 9, 3),
            self.follow("F", 15, 4),
            self.follow("F", 16, 1, file=3, version=2, way="again"),
        )
        self.large = {"revoked": 1, "outstanding": 0, "held_by": []}
        self.call("revoke", 12, self.large, cap="G", large=1), self.row("revoked", "G", 0)
        self.named = self.call(
            "named", 15, [None, "root2", "root3", None], cap="G", numbers=[1, 2, 3, 4]
        )
        self.backup = self.note(
            "cli",
            16,
            args=["--json", "grantor", "backup", "file"],
            sent=16 * S,
            code=0,
            out='{"position": 9}',
            err="",
        )
        for label in "drained", "final":
            self.call("tree", 35, list(self.views.values()), label=label)
        self.call("audit", 35, self.audit, label="final")

    def note(self, event, t, **fields):
        self.events.append({"event": event, "t": int(t * S), **fields})
        return self.events[-1]

    def call(self, op, t, value, **fields):
        return self.note(
            "call",
            t,
            op=op,
            sent=int(t * S),
            done=int(t * S) + 500,
            outcome="ok",
            value=value,
            **{"by": "admin"} | fields,
        )

    def row(self, action, cap, units, **fields):
        self.audit.append({"action": action, "cap": cap, "units": units, **fields})

    def fault(self, kind, start, end, **fields):
        self.note(
            "fault", end, kind=kind, times=[int(t * S) for t in (start, start, end, end)], **fields
        )

    def view(self, id, parent, state, total, **units):
        units = (
            dict.fromkeys(
                ["free", "delegated", "outstanding", "served", "forfeited", "returned"], 0
            )
            | units
        )
        return {
            "id": id,
            "parent": parent,
            "state": state,
            "holder": "x",
            "pooled": False,
            "leaves": 16,
            "units": units,
            "subtree_served": total,
            "subtree_outstanding": 0,
            "worst_leak": 0,
            "terms": {"for_mirror": False},
        }

    def serve(self, cap, t, count, peer="p1", step=0.001):
        for n in range(count):
            sent = int((t + n * step) * S) + 1000
            self.replies.append(Reply(sent, sent + 200, cap, peer, "ok"))
            self.reads.append(
                Read(
                    sent, sent + 200, {"T": 1, "B": 3}.get(cap, 2), cap, "ok", 0, 0, 0, 16, 16, CRC
                )
            )

    def follow(self, cap, t, stamp, file=0, version=0, way="plain", outcome="ok", crc=None):
        crc = crc or zlib.crc32(living_content(1, 0, file, stamp)[:16])
        self.reads.append(
            Read(
                int(t * S),
                int(t * S) + 200,
                {"F": 5, "G": 6}[cap],
                cap,
                outcome,
                0,
                file,
                0,
                16,
                16,
                crc,
                stamp,
                version,
                way,
            )
        )

    def renew_then_revoke(self, revoked=1):
        """B is renewed as C at 8 s, and revoked by its old id at 9 s."""
        nothing = {"revoked": 1, "outstanding": 0, "held_by": []}
        (
            self.call("renew", 8, ["C", nothing], cap="B"),
            self.row("revoked", "B", 0),
            self.row("renewed", "C", 0, parent="R", device="a3", served=0),
        )
        self.call("revoke", 9, nothing | {"revoked": revoked}, cap="B"), self.row("revoked", "C", 0)
        self.views["B"]["state"], self.views["C"] = (
            "revoked",
            self.view("C", "R", "revoked", 0, granted=0) | {"pooled": True},
        )
        self.drain["role"] = "churn"
        self.call("tree", 35, [self.views["C"]], label="final")

    def open_windows(self, opened, leak=64):
        """J may have two windows. It is revoked at 10 s, and each further one then serves `leak` reads."""
        self.call("grant", 1, ["J"], to=["a2"], reads=200, scope=None)
        self.row("granted", "J", 200, parent=None, device="a2", served=0)
        self.note("cli", 2, args=["top-up", "J", "--windows", "1"], sent=S, code=0, err="")
        views, out = [self.view("J", None, "revoked", 0, granted=200, returned=200)], 64 * opened
        for id in [f"J{n}" for n in range(opened)]:
            self.row("window_opened", id, COUNT, parent="J"), self.serve(id, 10.1, leak)
            views.append(self.view(id, "J", "revoked", leak, granted=COUNT, returned=COUNT))
            views[-1]["pooled"] = True
            views[0]["subtree_served"] += leak
        receipt = {"revoked": 1 + opened, "outstanding": out}
        self.call("revoke", 10, receipt | {"held_by": [{"peer": "p1", "units": out}]}, cap="J")
        self.row("revoked", "J", out), self.call("tree", 35, views, label="final")

    def reset(self, lost, charged):
        """While a0's connections are being reset, some requests get no reply."""
        self.fault("resets", 3, 4, pairs=[["a0", "p0"]])
        self.note("requests", 40, cap="T", peer="p0", count=lost)
        units = self.views["T"]["units"]
        units.update(served=3000 + charged, free=units["free"] - charged)
        self.views["T"]["subtree_served"] = self.audit[0]["served"] = 3000 + charged

    def lose_reserve(self, t, reads, forfeited, count=10**6):
        """H is read at p1 for half a second, and forfeits units when that crashes."""
        (
            self.call("grant", 1, ["H"], to=["a2"], reads=count, scope=None),
            self.row("granted", "H", count, parent=None, device="a2", served=reads),
        )
        self.serve("H", t, reads, step=0.5 / reads)
        self.call(
            "tree",
            35,
            [
                self.view(
                    "H",
                    None,
                    "live",
                    reads,
                    granted=count,
                    served=reads,
                    forfeited=forfeited,
                    free=count - reads - forfeited,
                )
            ],
            label="final",
        )

    def alter(self, start, end, /, **fields):
        self.reads = [
            r._replace(**{k: v(r) if callable(v) else v for k, v in fields.items()})
            if r.cap == "T" and start * S <= r.start < end * S
            else r
            for r in self.reads
        ]


PLANTED = [
    ("a 65th read", "leak_64", lambda s: s.serve("A", 10.5, 1)),
    ("64 for each peer", "leak_64", lambda s: s.serve("A", 10.5, 64, "p2")),
    ("a 65th read through a further window", "leak_64", lambda s: s.open_windows(1, 65)),
    ("a window too many", "windows_allowed", lambda s: s.open_windows(2)),
    ("a count for each window", "count_bound", lambda s: s.open_windows(4)),
    ("a receipt one short", "receipt_bound", lambda s: s.receipt.update(outstanding=63)),
    ("a receipt that miscounts", "receipt_figures", lambda s: s.receipt.update(revoked=0)),
    (
        "a leak by a peer that is not named",
        "receipt_names_peers",
        lambda s: s.receipt["held_by"][0].update(peer="p2"),
    ),
    (
        "shared credit with no election",
        "receipt_figures",
        lambda s: s.receipt["held_by"].append({"peer": "p2", "units": 8}),
    ),
    (
        "two leaders",
        "one_leader",
        lambda s: [s.note("role", 3, node=g, role="leader", term=2) for g in GRANTORS[:2]],
    ),
    (
        "ledgers that differ",
        "ledgers_agree",
        lambda s: s.note("role", 3, node="g0", role="leader", term=2, ledger_differs=True),
    ),
    (
        "a removed device's call",
        "removal_ends_access",
        lambda s: (s.call("remove", 3, s.receipt, name="v0"), s.call("show", 4, [], by="v0")),
    ),
    (
        "a bystander's loss with no election",
        "bystander_loss",
        lambda s: (
            s.call("read", 0, True, reader=4, cap="T", role="bystander"),
            s.views["T"]["units"].update(forfeited=1),
        ),
    ),
    ("a read after the fence", "fence_bound", lambda s: s.serve("A", 12, 1)),
    ("a forgotten revocation", "revocation_stays", lambda s: s.views["A"].update(state="live")),
    (
        "a top-up after revocation",
        "revocation_stays",
        lambda s: s.call("top_up", 15, None, cap="A", reads=1),
    ),
    ("a pooled ceiling passed", "count_bound", lambda s: s.serve("B", 7, 1)),
    ("a parent's count passed", "count_bound", lambda s: s.serve("R", 7, 87)),
    (
        "a top-up spent before it was sent",
        "count_bound",
        lambda s: (s.serve("B", 7, 1), s.call("top_up", 8, None, cap="B", reads=5)),
    ),
    (
        "a renewal that mints units",
        "count_bound",
        lambda s: (
            s.call("renew", 8, ["C", s.receipt], cap="B"),
            s.row("renewed", "C", 9, parent="R", device="a3"),
            s.serve("C", 9, 1),
        ),
    ),
    ("budget reused with no majority", "no_reuse", lambda s: s.serve("T", 21.5, 1)),
    ("budget reused after revocation", "no_reuse", lambda s: s.serve("A", 25, 1)),
    ("65 with no majority", "refuse_without_majority", lambda s: s.serve("T", 20.1, 65)),
    (
        "an ack with no majority",
        "ack_needs_majority",
        lambda s: s.fault("kill", 9.99, 10.05, nodes=["g0", "g1"]),
    ),
    ("an ack faster than a sync", "ack_needs_sync", lambda s: s.events[0].update(sync_ms=5)),
    (
        "a read that hangs",
        "calls_end",
        lambda s: s.reads.append(Read(13 * S, 24 * S, 2, "A", "NoPeer", 0, 0, 0, 16, 0, 0)),
    ),
    ("a flipped bit", "bytes_match", lambda s: s.alter(3, 3.01, crc=CRC ^ 1)),
    ("a short read", "bytes_match", lambda s: s.alter(3, 3.01, length=17)),
    ("a read out of scope", "scope_holds", lambda s: s.alter(3, 3.01, folder=1)),
    (
        "a server that refuses everything",
        "refill_200ms",
        lambda s: s.alter(0, 30, outcome="NoMajority"),
    ),
    ("2% of reads late", "refill_200ms", lambda s: s.alter(3, 3.6, end=lambda r: r.start + S // 4)),
    ("a stall after healing", "no_stall", lambda s: s.alter(20, 25.5, outcome="WindowHeld")),
    (
        "queries that stall",
        "no_stall",
        lambda s: [
            e.update(outcome="NoMajority")
            for e in s.events
            if e.get("op") == "show" and 2 * S < e["t"] < 7 * S
        ],
    ),
    (
        "a false revocation",
        "no_false_refusal",
        lambda s: s.replies.append(Reply(S, S, "B", "p1", "Revoked")),
    ),
    ("a broken equation", "ledger_equation", lambda s: s.views["R"]["units"].update(free=87)),
    ("a top-up applied twice", "once_only", lambda s: s.row("topped_up", "T", 1)),
    (
        "a top-up lost",
        "once_only",
        lambda s: s.audit.remove(next(row for row in s.audit if row["action"] == "topped_up")),
    ),
    ("a read never charged", "served_figure", lambda s: s.serve("T", 3, 1)),
    ("a charge with no read", "served_figure", lambda s: s.replies.pop()),
    (
        "a charge beyond the requests that a reset lost",
        "served_figure",
        lambda s: s.reset(lost=5, charged=6),
    ),
    (
        "a revocation that misses a renewal",
        "revocation_stays",
        lambda s: (s.renew_then_revoke(), s.views["C"].update(state="live")),
    ),
    ("a receipt that omits a renewal", "receipt_figures", lambda s: s.renew_then_revoke(revoked=0)),
    (
        "a leak under a renewal",
        "receipt_bound",
        lambda s: (s.renew_then_revoke(), s.serve("C", 9.5, 1)),
    ),
    (
        "a renewal revoked twice",
        "revocation_stays",
        lambda s: (s.renew_then_revoke(), s.call("revoke", 13, s.large, cap="B")),
    ),
    ("a wrong audit figure", "audit_figures", lambda s: s.audit[0].update(served=2999)),
    ("units stuck on a peer", "not_stranded", lambda s: s.views["R"].update(subtree_outstanding=3)),
    ("a remainder that cannot be spent", "not_stranded", lambda s: s.drain.update(value=False)),
    (
        "65 forfeited in one crash",
        "forfeit_bound",
        lambda s: s.views["T"]["units"].update(forfeited=65),
    ),
    (
        "a loss to a peer that was dead at the issue, with no election",
        "forfeit_bound",
        lambda s: (
            s.call("grant", 20.95, ["H"], to=["a0"], reads=9, scope=None),
            s.call(
                "tree", 35, [s.view("H", None, "live", 0, granted=9, forfeited=9)], label="final"
            ),
        ),
    ),
    ("a reserve of more than a second", "forfeit_bound", lambda s: s.lose_reserve(19, 300, 301)),
    ("a reserve of more than 1,024", "forfeit_bound", lambda s: s.lose_reserve(19, 2000, 1025)),
    (
        "a reserve of more than an eighth",
        "forfeit_bound",
        lambda s: s.lose_reserve(19, 300, 201, count=1600),
    ),
    ("a reserve that never shrinks", "forfeit_bound", lambda s: s.lose_reserve(15, 300, 300)),
    (
        "a wait that times out",
        "revoke_wait",
        lambda s: s.note(
            "cli", 36, args=["--json", "revoke", "R", "--wait"], sent=35 * S, code=6, err=""
        ),
    ),
    (
        "an old capability after a restore",
        "restore",
        lambda s: (
            s.note("restored", 29, code=0, old=["T"], source="folder"),
            s.note("fresh", 30, cap=None),
        ),
    ),
    (
        "a backup that lacks a grant",
        "backup",
        lambda s: s.note("restored", 29, code=0, old=[], source="file"),
    ),
    ("a backup refused in a calm", "backup", lambda s: s.backup.update(code=6)),
    (
        "65 on an island, with mergers",
        "refuse_without_majority",
        lambda s: (
            s.events[0].update(features=["mergers"]),
            s.fault("cut", 20, 22, pairs=[["p1", p] for p in MIRRORS]),
            s.serve("T", 20.1, 65),
        ),
    ),
    (
        "budget reused beside a merger",
        "no_reuse",
        lambda s: (s.events[0].update(features=["mergers"]), s.serve("T", 21.5, 1)),
    ),
    (
        "a sweep that never ends",
        "sweep_frees",
        lambda s: s.views["G"]["units"].update(free=1, returned=99),
    ),
    (
        "freed units refused",
        "sweep_frees",
        lambda s: s.call("delegate", 11, "", cap="R", freed_by="admin").update(
            outcome="TooFewLeft"
        ),
    ),
    ("a sweep that counts too many", "receipt_figures", lambda s: s.large.update(revoked=2)),
    ("two versions in one read", "bytes_match", lambda s: s.follow("F", 17, 4, crc=1)),
    (
        "an open file that changes",
        "open_file_stays",
        lambda s: s.follow("F", 17, 4, version=3, way="again"),
    ),
    (
        "an unchanged file lost to a prune",
        "open_file_stays",
        lambda s: s.follow("F", 17, 0, file=3, version=2, way="again", outcome="NotHere"),
    ),
    ("a version from before the issue", "versions_named", lambda s: s.follow("F", 2.5, 1)),
    ("a version from after the revocation", "versions_named", lambda s: s.follow("G", 15, 4)),
    (
        "a peer that serves any version",
        "versions_named",
        lambda s: s.replies.append(Reply(15 * S, 15 * S, "G", "p1", "ok", 4)),
    ),
    (
        "grantors that name a later version",
        "versions_named",
        lambda s: s.named["value"].__setitem__(3, "root4"),
    ),
    (
        "grantors that deny a named version",
        "versions_named",
        lambda s: s.named["value"].__setitem__(1, None),
    ),
    (
        "a revoked root that moves",
        "root_freezes",
        lambda s: s.call("show", 13, [s.views["G"] | {"terms": {"root": "root2"}}]),
    ),
    ("a step back", "never_back", lambda s: s.follow("F", 15.1, 3)),
    (
        "a step back with another capability",
        "never_back_in_program",
        lambda s: s.follow("F", 9.1, 2),
    ),
    ("a version that is never heard of", "hears_of_versions", lambda s: s.follow("F", 13, 2)),
    (
        "exhausted with units left",
        "exhausted_is_true",
        lambda s: s.reads.append(Read(4 * S, 4 * S, 2, "A", "Exhausted", 0, 0, 0, 16, 0, 0)),
    ),
    (
        "exhausted after a top-up",
        "exhausted_after_top_up",
        lambda s: s.alter(3, 3.01, outcome="Exhausted"),
    ),
    ("no majority in a calm", "calm_refusal", lambda s: s.alter(5, 5.01, outcome="NoMajority")),
    (
        "an unknown capability in a storm",
        "no_false_refusal",
        lambda s: s.reads.append(
            Read(21 * S, 21 * S, 3, "B", "UnknownCapability", 0, 0, 0, 16, 0, 0)
        ),
    ),
    ("a read by another device", "only_the_holder", lambda s: s.drain.update(by="a1")),
    (
        "a leak past the limit on leaves",
        "leak_by_leaves",
        lambda s: (
            s.receipt.update(outstanding=65),
            [e.update(leaves=1) for e in s.events if e.get("value") == ["A"]],
        ),
    ),
    (
        "a call that waits 8 s",
        "call_waits_6s",
        lambda s: s.call("show", 20, "", cap="T").update(outcome="Overloaded", done=28 * S),
    ),
    (
        "a held window with no name",
        "window_held_names_nobody",
        lambda s: (
            s.fault("pause", 5, 7, nodes=["p2"]),
            s.note("window_held", 6, began=5 * S, cap="B", names=[]),
        ),
    ),
    (
        "a held window with a wrong name",
        "window_held_blames_a_sound_peer",
        lambda s: (
            s.fault("pause", 5, 7, nodes=["p2"]),
            s.note("window_held", 6, began=5 * S, cap="B", names=["p3"]),
        ),
    ),
    (
        "units that rest for ever",
        "resting_returns",
        lambda s: s.call(
            "show",
            29,
            [s.views["B"] | {"subtree_outstanding": 8, "held_by": []}],
            cap="B",
            resting=True,
        ),
    ),
    (
        "49 units at rest",
        "resting_48",
        lambda s: s.call(
            "show",
            9,
            [s.views["B"] | {"held_by": [{"peer": "p1", "units": 49}]}],
            cap="B",
            resting=True,
        ),
    ),
    (
        "a dismissed mirror that serves on",
        "dismissed_64",
        lambda s: s.fault("dismiss", 3, 5, nodes=["p0"]),
    ),
    (
        "a follower refused in a calm",
        "followers_served",
        lambda s: s.follow("F", 17, 0, outcome="Replaced"),
    ),
]


def judge(plant):
    story = Story()
    plant(story)
    for cap, count in Counter(x.cap for x in story.replies).items():
        story.note("requests", 40, cap=cap, peer="p0", count=count)
    return Checker(Record(story.events, story.replies, story.reads)).run().violations


if __name__ == "__main__":
    sound = (
        judge(lambda s: None)
        | judge(Story.renew_then_revoke)
        | judge(lambda s: s.open_windows(1))
        | judge(lambda s: s.reset(lost=5, charged=5))
        | judge(lambda s: s.lose_reserve(19, 300, 300))
    )
    missed = [name for name, check, plant in PLANTED if check not in judge(plant)]
    print(
        f"selftest: caught {len(PLANTED) - len(missed)} of {len(PLANTED)} planted faults; missed {missed}; false alarms {dict(sound)}"
    )
    sys.exit(bool(sound or missed))
