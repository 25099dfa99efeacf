"""A second share that gets new versions and is pruned all the time, with capabilities that follow it."""

import json
import random
import threading
import time

from world import AGENTS, FOLDERS, HUGE, LIVING, LIVING_SIZES, MIRRORS, living_content, now

STYLES = [
    ("follow", 300, 16, 4),
    ("follow", 100, 8, 1),
    ("follow", 800, 32, 8),
    ("direct", 200, 8, 4),
    ("sloppy", 200, 1, 3),
]
PROBE = ("sloppy", 600, 1, 2)


class Living:
    def __init__(self, world, workload, seed):
        self.w, self.load, self.seed = world, workload, seed
        self.folder, self.number, self.published = world.data / LIVING, 0, threading.Condition()
        for folder in FOLDERS:
            (self.folder / f"v{folder}").mkdir(parents=True)
        self.publish([(d, f) for d in FOLDERS for f in range(len(LIVING_SIZES))], in_place=True)
        for name in list(MIRRORS)[1:]:
            world.cli("admin", *world.appointment(LIVING, name))

    def publish(self, files, in_place):
        """Writes `files`, and shares the folder until that is acknowledged."""
        number, began = self.number + 1, now()
        for folder, file in files:
            path = self.folder / f"v{folder}/{file}"
            written = path if in_place else self.w.data / "unfinished"
            with open(written, "r+b" if written.exists() else "wb") as out:
                out.write(living_content(self.seed, folder, file, number))
            written.rename(path)
        sent = now()
        while (
            row := self.w.cli("admin", "--json", "share", self.folder, "--name", LIVING, must=False)
        )["code"]:
            if now() - sent > 60e6:
                raise RuntimeError(f"version {number} could not be published: {row['err']}")
            time.sleep(0.1)
        answer = json.loads(row["out"])
        self.w.note(
            "published",
            number=number,
            began=began,
            sent=sent,
            files=files,
            root=answer["version"],
            numbered=answer["number"],
        )
        self.w.ask("admin", "newest", number=number)
        with self.published:
            self.number = number
            self.published.notify_all()

    def await_version(self, seconds):
        with self.published:
            self.published.wait(seconds)

    def keep_publishing(self):
        """File 0 of each folder changes in every version, 1 and 2 in some, and 3 never."""
        dice = random.Random(f"{self.seed}/publish")
        while not self.load.over.wait(dice.uniform(0.05, 0.5)):
            files = [
                (d, f)
                for d in FOLDERS
                for f, odds in enumerate([1, 0.03, 0.3])
                if dice.random() < odds
            ]
            self.publish(files, in_place=dice.random() < 0.3)

    def keep_pruning(self):
        dice = random.Random(f"{self.seed}/prune")
        while not self.load.over.wait(dice.uniform(0.5, 3)):
            self.w.cli(
                "admin", "prune", LIVING, "--keep", dice.choice([1, 1, 2, 4]), must=False, limit=4
            )

    def grant(self, holder, reads):
        return self.load.grant(holder, reads, steady=True, living=True)

    def start_steady(self, seconds):
        """Followers that are never revoked and never run dry. a0 uses two at once."""
        for holder, rate, stay in ("a0", 100, 1), ("a0", 100, 8), ("a1", 200, 8):
            self.load.read(
                self.grant(holder, HUGE), ("follow", rate, 1000, stay), seconds, role="follower"
            )

    def family(self, dice):
        """A follower, and up to three children that follow or are pinned."""
        caps = [
            cap for cap in [self.grant(dice.choice(AGENTS), dice.choice([2000, HUGE, HUGE]))] if cap
        ]
        for _ in range(dice.randint(0, 3) * len(caps)):
            parent, holder = dice.choice(caps), dice.choice(AGENTS)
            answer = self.w.call(
                parent["holder"],
                "delegate",
                cap=parent["id"],
                to=[holder],
                reads=parent["reads"] // 3,
                pooled=dice.random() < 0.5,
                pin=dice.random() < 0.3,
                leaves=400,
                scope=None,
            )
            if answer["outcome"] == "ok":
                caps.append(
                    self.load.adopt(
                        answer["value"][0],
                        holder=holder,
                        parent=parent,
                        reads=parent["reads"] // 3,
                        steady=True,
                        living=True,
                    )
                )
        return caps

    def question(self, caps):
        for cap in caps:
            self.w.ask("admin", "show", cap=cap["id"])
            self.w.ask(
                "admin",
                "named",
                cap=cap["id"],
                numbers=list(range(max(1, self.number - 30), self.number + 3)),
            )

    def work(self, number):
        dice = random.Random(f"{self.seed}/follow/{number}")
        while not self.load.over.wait(dice.uniform(0.05, 0.3)):
            caps, seconds = self.family(dice), dice.uniform(0.5, 3)
            for cap in caps:
                self.load.read(cap, dice.choice(STYLES), seconds + 1.5, role="wanderer")
            self.load.over.wait(seconds)
            self.question(caps)
            if caps and dice.random() < 0.2:
                old = dice.choice(caps)
                answer = self.w.call("admin", "renew", cap=old["id"])
                if answer["outcome"] == "ok":
                    caps.append(
                        self.load.adopt(
                            answer["value"][0], **{k: v for k, v in old.items() if k != "id"}
                        )
                    )
                    self.load.read(caps[-1], STYLES[0], 1, role="wanderer")
            elif caps:
                self.load.revoke(dice.choice(caps[:2]))
            self.await_version(1)
            self.question(caps)
