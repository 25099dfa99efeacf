"""Grants, delegations, top-ups, renewals and revocations, with readers on every capability."""

import itertools
import random
import threading
import time

from world import (
    AGENTS,
    FOLDERS,
    HUGE,
    LIVING,
    LIVING_SIZES,
    MIRRORS,
    SIZES,
    VICTIMS,
    endpoint_json,
)

# mode, reads a second, most in flight, reads in a row from one folder
STYLES = [
    ("library", 300, 8, 1),
    ("library", 800, 32, 6),
    ("library", 500, 64, 20),
    ("library", 60, 2, 3),
    ("library", 200, 4, 4),
    ("direct", 400, 24, 5),
    ("direct", 40, 8, 1000),
    ("library", 200, 8, 8),
    ("sloppy", 300, 1, 5),
    ("library", 4000, 100, 30),
]


class Workload:
    def __init__(self, world, seed, peers):
        self.w, self.seed, self.peers = world, seed, peers
        self.caps, self.readers, self.reader_ids, self.steady = {}, [], itertools.count(1), []
        self.lock, self.over, self.removed = threading.RLock(), threading.Event(), set()
        self.widened = set()

    def read(self, cap, style, seconds, role="churn", only=MIRRORS):
        mode, rate, depth, stay = style
        # The checker learns of windows from the last audit, which comes before the restore.
        may_widen = "windows" in self.w.features and role != "restore"
        if may_widen and mode in ("library", "drain", "follow"):
            self.widen(cap, random.Random(f"{self.seed}/{cap['id']}").choice([0, 0, 1, 3, 7]))
        folders = [
            [f, [endpoint_json(e) for p, e in self.peers.items() if f in MIRRORS[p] and p in only]]
            for f in cap["folders"]
        ]
        folders = [pair for pair in folders if pair[1]]
        reader = next(self.reader_ids)
        future = self.w.ask(
            cap["holder"],
            "read",
            reader=reader,
            cap=cap["id"],
            mode=mode,
            rate=rate,
            depth=depth,
            stay=stay,
            folders=folders,
            sizes=LIVING_SIZES if cap["living"] else SIZES,
            living=cap["living"],
            seconds=seconds,
            role=role,
        )
        self.readers.append((reader, cap, future))
        return future

    def widen(self, cap, more):
        """Allows `more` windows before the first read, since a reader learns of them with its routes."""
        if more and cap["id"] not in self.widened:
            self.widened.add(cap["id"])
            self.w.cli("admin", "top-up", cap["id"], "--windows", more, must=False, limit=2)

    def reading(self):
        return [
            cap for _, cap, future in list(self.readers) if not future.done() and not cap["steady"]
        ]

    def adopt(self, id, **fields):
        cap = {
            "parent": None,
            "depth": 0,
            "folders": list(FOLDERS),
            "dead": False,
            "steady": False,
            "living": False,
            **fields,
            "id": id,
        }
        with self.lock:
            self.caps[id] = cap
        return cap

    def grant(self, holder, reads, steady=False, living=False, leaves=400):
        answer = self.w.call(
            "admin",
            "grant",
            share=LIVING if living else "s",
            follow=living,
            to=[holder],
            reads=reads,
            leaves=leaves,
            scope=None,
        )
        if answer["outcome"] == "ok":
            return self.adopt(
                answer["value"][0],
                holder=holder,
                reads=reads,
                steady=steady,
                living=living,
                leaves=leaves,
            )

    def pass_on(self, parent, holders, reads, pooled, copies=0, leaves=None):
        """Children that the workers leave alone, around a crowd of `copies` more."""
        leaves = leaves or parent["leaves"]
        answer = self.w.call(
            parent["holder"],
            "delegate",
            cap=parent["id"],
            to=holders,
            reads=reads,
            pooled=pooled,
            copies=copies,
            leaves=leaves,
            scope=None,
        )
        made = zip(answer["value"], holders) if answer["outcome"] == "ok" else []
        return [
            self.adopt(
                id,
                holder=holder,
                parent=parent,
                reads=reads,
                steady=True,
                living=parent["living"],
                leaves=leaves,
            )
            for id, holder in made
        ]

    def start_steady(self, seconds):
        """Leaves that are never revoked and never run dry, so all their reads are entitled."""
        for holder, style in zip(
            AGENTS,
            [
                ("library", 100, 1000, 1),
                ("library", 400, 1000, 8),
                ("library", 100, 1000, 10**9),
                ("library", 100, 1000, 8),
            ],
        ):
            self.steady.append(self.grant(holder, HUGE, steady=True))
            self.read(self.steady[-1], style, seconds, role="steady")
        self.canary = self.grant("admin", 1, steady=True)

    def start_bystander(self, seconds):
        """A busy leaf that only ever reads at p0, so that any other peer can cost it only the leader's credit."""
        self.steady.append(self.grant("a0", HUGE, steady=True))
        self.read(self.steady[-1], ("direct", 300, 16, 1), seconds, role="bystander", only=["p0"])

    def small_tree(self, dice):
        """A count of 300 to 5,000, alone or with pooled or reserved children, that the workers leave alone. Returns its leaves."""
        root = self.grant(
            dice.choice(AGENTS), int(300 * (5000 / 300) ** dice.random()), steady=True
        )
        shape = dice.choice(["alone", "pooled", "reserved", "both"])
        leaves = [root] if root else []
        for pooled in (
            {"alone": [], "pooled": [True, True], "reserved": [False], "both": [False, True]}[shape]
            if root
            else []
        ):
            parent, holder = dice.choice(leaves), dice.choice(AGENTS)
            reads = max(
                300, int(parent["reads"] * dice.choice([0.5, 1, 2] if pooled else [0.5, 0.8, 1]))
            )
            answer = self.w.call(
                parent["holder"],
                "delegate",
                cap=parent["id"],
                to=[holder],
                reads=reads,
                pooled=pooled,
                leaves=400,
                scope=None,
            )
            if answer["outcome"] == "ok":
                leaves.append(
                    self.adopt(
                        answer["value"][0],
                        holder=holder,
                        parent=parent,
                        depth=parent["depth"] + 1,
                        reads=reads,
                        steady=True,
                    )
                )
        return leaves

    def live(self):
        with self.lock:
            return [c for c in self.caps.values() if not c["dead"] and not c["steady"]]

    def bury(self, cap):
        with self.lock:
            cap["dead"] = True
            for other in self.caps.values():
                other["dead"] |= bool(other["parent"] and other["parent"]["dead"])

    def issuer(self, cap, dice):
        return cap["parent"]["holder"] if cap["parent"] and dice.random() < 0.6 else "admin"

    def delegate(self, parent, dice):
        holders = [dice.choice(AGENTS * 4 + VICTIMS) for _ in range(dice.choice([1, 1, 1, 2, 3]))]
        pooled = dice.random() < 0.5
        reads = max(
            1,
            int(
                parent["reads"] * dice.choice([0.3, 0.6, 1, 2] if pooled else [0.02, 0.1, 0.3, 0.6])
            ),
        )
        reads = dice.choice([reads] * 5 + [dice.randint(1, 700)])
        folders = parent["folders"]
        if len(folders) > 2 and dice.random() < 0.2:
            folders = sorted(dice.sample(folders, len(folders) - 1))
        answer = self.w.call(
            parent["holder"],
            "delegate",
            cap=parent["id"],
            to=holders,
            reads=reads,
            pooled=pooled,
            leaves=400,
            scope=[f"f{f}" for f in folders],
        )
        made = zip(answer["value"], holders) if answer["outcome"] == "ok" else []
        return [
            self.adopt(
                id,
                holder=holder,
                parent=parent,
                depth=parent["depth"] + 1,
                reads=reads,
                folders=folders,
            )
            for id, holder in made
        ]

    def exercise(self, cap, dice):
        if len(self.reading()) < 26:
            style = dice.choice(STYLES)
            # One in ten also asks for folders that it may not have.
            wide = cap | {"folders": list(FOLDERS)} if dice.random() < 0.1 else cap
            self.read(wide, style, dice.uniform(1, 3) if style[1] > 1000 else dice.uniform(2, 9))

    def revoke(self, cap, by="admin", then=lambda: None):
        answer = self.w.call(by, "revoke", cap=cap["id"])
        if answer["outcome"] == "ok":
            then()
            self.bury(cap)
            self.w.ask("admin", "fence", cap=cap["id"], ms=3000)
            self.w.ask(cap["holder"], "show", cap=cap["id"])
        return answer

    def busy(self, dice):
        """A capability that is being read under, or one of its ancestors."""
        caps = [self.caps[cap["id"]] for cap in self.reading() if not self.caps[cap["id"]]["dead"]]
        cap = dice.choice(caps) if caps else None
        while cap and cap["parent"] and dice.random() < 0.35:
            cap = cap["parent"]
        return cap

    def step(self, dice):
        live, roll = self.live(), dice.random()
        with self.lock:
            dead = [c for c in self.caps.values() if c["dead"]]
        if len(live) < 25 and roll < 0.5 or not live:
            cap = self.grant(dice.choice(AGENTS), dice.choice([3000, 10_000, 30_000, HUGE]))
            while cap and cap["depth"] < 6:
                children = self.delegate(cap, dice)
                for each in [cap] * (dice.random() < 0.2) + children * (dice.random() < 0.5):
                    self.exercise(each, dice)
                cap = children[0] if children else None
            return
        roll, cap, busy = dice.random(), dice.choice(live), self.busy(dice)
        if roll < 0.12 and cap["depth"] < 6 and len(live) < 70:
            for child in self.delegate(cap, dice):
                self.exercise(child, dice)
        elif roll < 0.36:
            self.exercise(cap, dice)
        elif roll < 0.54:
            cap = busy or cap
            self.w.call(self.issuer(cap, dice), "top_up", cap=cap["id"], reads=dice.randint(1, 400))
        elif roll < 0.62 and busy:
            self.revoke(busy, self.issuer(busy, dice))
        elif roll < 0.65 and busy:
            answer = self.w.call(self.issuer(busy, dice), "renew", cap=busy["id"])
            if answer["outcome"] == "ok":
                fresh = self.adopt(
                    answer["value"][0], **{k: v for k, v in busy.items() if k not in ("id", "dead")}
                )
                self.bury(busy)
                self.exercise(fresh, dice)
        elif roll < 0.665:
            name = dice.choice(VICTIMS)
            remove = dice.random() < 0.2 and len(self.removed) < 2
            self.removed |= {name} if remove else set()
            if (
                self.w.call(
                    "admin", "remove" if remove else "revoke_holder", name=name, destroyed=False
                )["outcome"]
                == "ok"
            ):
                for each in live:
                    each["holder"] == name and self.bury(each)
        elif roll < 0.80 and dead:
            ghost, roll = dice.choice(dead[-40:] if dice.random() < 0.6 else dead), dice.random()
            if roll < 0.4:
                self.read(ghost, ("sweep", 0, 1, 1), 60, role="ghost")
            elif roll < 0.6:
                for child in self.delegate(ghost, dice):
                    self.read(child, STYLES[0], 2)
            elif roll < 0.7:
                self.w.call("admin", dice.choice(["top_up", "renew"]), cap=ghost["id"], reads=50)
            else:
                self.w.call(dice.choice(["admin", ghost["holder"]]), "show", cap=ghost["id"])
        else:
            self.w.call("admin", dice.choice(["show", "tree"]), cap=cap["id"])

    def work(self, number):
        dice = random.Random(f"{self.seed}/work/{number}")
        while not self.over.wait(dice.uniform(0.02, 0.2)):
            self.step(dice)

    def watch(self):
        """Commits all the time from an address that is never cut off, to show when the group works."""
        while not self.over.wait(0.05):
            self.w.call("admin", "top_up", cap=self.canary["id"], reads=1, canary=True)

    def watch_queries(self):
        while not self.over.wait(0.1):
            self.w.call("admin", "show", cap=self.canary["id"], canary=True)

    def leave_resting(self):
        """Reads a little under new leaves, leaves them without a word, and keeps asking what is out."""
        dice, idle = random.Random(f"{self.seed}/rest"), []
        while not self.over.wait(1):
            if len(idle) < 6 and (
                cap := self.grant(dice.choice(AGENTS), dice.choice([500, HUGE]), steady=True)
            ):
                self.read(
                    cap, (dice.choice(["library", "direct"]), 200, 2, 10**9), 0.2, role="rester"
                )
                idle.append((time.monotonic(), cap))
            idle = [(since, cap) for since, cap in idle if time.monotonic() < since + 25]
            for _, cap in idle:
                self.w.ask("admin", "show", cap=cap["id"], resting=True)

    def earn_reserves(self, number):
        """Leaves that keep to one folder, so that their peers get reserves. Each is revoked while it reads."""
        dice = random.Random(f"{self.seed}/reserves/{number}")
        while not self.over.wait(0.1):
            if cap := self.grant(
                dice.choice(AGENTS), dice.choice([2500, 20_000, HUGE]), steady=True
            ):
                seconds = dice.uniform(1.5, 4)
                self.read(
                    cap,
                    (dice.choice(["library", "direct"]), dice.choice([300, 500, 800]), 32, 10**9),
                    seconds + 0.7,
                    role="keeper",
                )
                self.over.wait(seconds)
                self.w.call("admin", "show", cap=cap["id"])
                self.revoke(cap)

    def fill_log(self):
        """Up to 8 MB a second, so that the grantors take snapshots, and send them to those that lag."""
        while not self.over.wait(0.05):
            self.w.call("admin", "ballast")

    def back_up(self):
        """Writes a backup over the last one every second or two, and has each result read."""
        dice, file = random.Random(f"{self.seed}/backup"), self.w.data / "backup"
        while not self.over.wait(dice.uniform(0.5, 2)):
            self.w.cli("admin", "--json", "grantor", "backup", file, must=False)
            file.exists() and self.w.cli(
                "admin", "grantor", "restore", file, "--dry-run", must=False
            )

    def stop_readers(self):
        for reader, _cap, future in list(self.readers):
            future.done() or self.w.ask("admin", "stop", reader=reader)
        end = time.monotonic() + 45
        for _, _, future in self.readers:
            future.result(end - time.monotonic())
