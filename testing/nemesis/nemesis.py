"""Random faults, several at once. Each is recorded with four times: it is possibly in force from
the first to the last, and certainly between the middle two."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import wait

from living import PROBE
from world import (
    AGENTS,
    CACHES,
    CROWD,
    GRANTORS,
    HUGE,
    MIRRORS,
    RELAYS,
    SIZES,
    VICTIMS,
    content,
    endpoint_json,
    now,
)

PEERS = list(MIRRORS)
FAREWELL = "farewell.json"
BLOWS = ["kill", "kill", "pause", "pause", "mute", "deaf", "cut"]
ON_GRANTORS = ["crash_grantor"] * 2 + [
    "pause_grantor",
    "bad_disk",
    "bad_disk",
    "split_grantors",
    "split_grantors",
    "power_cut",
    "change_members",
    "revoke_then_crash",
]
ON_LINKS = [
    "split_grantors",
    "cut_peers",
    "cut_agents",
    "random_cuts",
    "split_all",
    "ambush",
    "lurk",
]
ON_PEERS = ["crash_peer"] * 3 + [
    "stop_peer",
    "pause_peer",
    "pause_peer",
    "restart_cut_off",
    "rot",
    "destroy",
    "peer_bad_disk",
]
ON_CREDIT = [
    "fall_together",
    "fall_together",
    "fall_twice",
    "deposed",
    "zombie",
    "crash_after_advance",
]
ON_MERGERS = [
    "strike_merger",
    "strike_merger",
    "behind_merger",
    "behind_merger",
    "merger_with_leader",
    "island",
]
ON_RESTING = ["rest_through_election"] * 4 + [
    "two_silent",
    "pool_at_rest",
    "pool_at_rest",
    "delegate_the_rest",
    "top_up_then_burst",
    "few_leaves",
    "borrow",
]
ON_CACHES = ["strike_cache"] * 3 + [
    "spoil_cache",
    "spoil_cache",
    "strike_sources",
    "strike_sources",
    "dismiss_cache",
]
ON_STOPS = ["stop_among_racers", "stop_without_majority", "stop_halfway", "stop_twice_over"]
ON_RESERVES = ["unpushed"] * 3 + ["forfeits"] * 2 + ["recall"]
EVERYTHING = (
    ON_RESERVES * 2 + ON_CREDIT * 3 + ["replace_member"] * 2 + ON_GRANTORS + ON_LINKS + ON_PEERS
)
# Revoked records are forgotten past 100,000, and the checker needs them all.
CROWD_BUDGET = 90_000
PROFILES = {
    "all": ON_GRANTORS + ON_LINKS + ON_PEERS,
    "grantors": ON_GRANTORS,
    "links": ON_LINKS,
    "peers": ON_PEERS + ["ambush"],
    "no-crash": ON_LINKS + ["pause_peer", "pause_grantor", "stop_peer"],
    "members": ["change_members"] * 4 + ON_GRANTORS,
    "calm": [],
    "lurk": ["lurk"],
    "power": ["ack_then_power_cut"],
    "blows": ["lone_blow"],
    "outage": ["outage"],
    "grudge": ["grudge"],
    "nap": ["nap"],
    "sleepers": ["sleepers"],
    "follower": ["mute_follower"],
    "leader": ["isolate_leader"],
    "together": ["fall_together"],
    "twice": ["fall_twice"],
    "deposed": ["deposed"],
    "zombie": ["zombie"],
    "advance": ["crash_after_advance"],
    "dismiss": ["dismiss_mirror"],
    "credit": ON_CREDIT,
    "replace": ["replace_member"] * 4
    + ["bad_disk", "bad_disk", "revoke_then_crash", "power_cut", "split_grantors"],
    "old-home": ["replace_member", "old_home"],
    "replace-credit": ["replace_member"] * 4 + ["bad_disk"] * 2 + ON_CREDIT,
    "everything": EVERYTHING,
    "mergers": ON_MERGERS,
    "follow": ["freeze"] * 8 + ON_GRANTORS + ON_LINKS + ON_PEERS,
    "freeze": ["freeze"],
    "lagging": ["lag_mirror"],
    "sweeps": ["sweep"],
    "relays": ["strike_relay"] * 4 + ["ambush"],
    "relay-restart": ["restart_relays"],
    "all-new": EVERYTHING + ON_MERGERS * 2 + ["freeze", "sweep", "strike_relay"] * 6,
    "reserves": ON_RESERVES
    + ["crash_grantor", "bad_disk", "split_grantors", "replace_member", "pause_peer"],
    "unpushed": ["unpushed"],
    "forfeits": ["forfeits"],
    "slow-leader": ["slow_leader", "slow_leader", "lose_leader"],
    "cut-lossy": ["cut_then_lossy"],
    "resting": ON_RESTING,
    "on-demand": ON_CACHES + ["ambush", "lurk", "crash_grantor", "split_grantors"],
    "clocks": ["jump_clocks"] * 10 + ON_GRANTORS + ON_PEERS + ON_RESTING,
    "flaky": ["flaky_links"] * 4 + ["ambush", "rest_through_election"],
    "peer-disks": ["peer_bad_disk"] * 4 + ["ambush", "crash_grantor"],
    "long": ["long_absence"],
    "whole": EVERYTHING + (ON_RESTING + ON_CACHES) * 3 + ["jump_clocks", "flaky_links"] * 6,
    "windows": ["ambush_windows"] * 4 + ON_CREDIT + ["ambush", "crash_peer", "split_grantors"],
    "stops": ON_STOPS + ["crash_grantor"],
    "liar": ON_CREDIT + ["ambush"],
    # A control that must fail: it passes --vouch for an old disk, which is documented to undo revocations.
    "vouch": ["revoke_then_crash"],
}
# What a fault needs of the run. WITH adds these to any profile.
NEEDS = (
    dict.fromkeys(ON_MERGERS, "mergers")
    | dict.fromkeys(ON_CACHES, "on-demand")
    | {
        "ambush_windows": "windows",
        "jump_clocks": "clocks",
        "freeze": "followers",
        "lag_mirror": "followers",
        "strike_relay": "relays",
        "restart_relays": "relays",
    }
)
DRAWN = ["all"] * 6 + ["grantors", "links", "peers", "no-crash", "members"]


class Nemesis:
    def __init__(self, world, workload, living, seed, members):
        self.w, self.load, self.living, self.seed = world, workload, living, seed
        self.sweeping, self.crowd_left = threading.Lock(), CROWD_BUDGET
        self.members, self.changing = dict(members), threading.Lock()
        self.lock, self.taken, self.destroyed = threading.RLock(), set(), set()
        self.copies, self.serial = {}, itertools.count()
        # Grantors that lost data and have not yet been seen voting again, with when they came back.
        self.damaged, self.leader, self.term = {}, None, 0
        # Removed grantors that still run, and the fault that each thread is playing.
        self.ghosts, self.playing, self.first_homes = {}, threading.local(), {}

    @contextlib.contextmanager
    def take(self, names):
        """Those of `names` that no other fault is working on."""
        with self.lock:
            mine = [
                n
                for n in names
                if n not in self.taken
                and n not in self.destroyed
                and (n in PEERS + RELAYS or n in self.members)
            ]
            self.taken.update(mine)
        try:
            yield mine
        finally:
            with self.lock:
                self.taken.difference_update(mine)

    @contextlib.contextmanager
    def span(self, kind, do, undo, **fields):
        times, cause = [now(), do(), now()][::2], getattr(self.playing, "name", None)
        try:
            yield
        finally:
            times += [now(), undo(), now()][::2]
            self.w.note("fault", kind=kind, times=times, cause=cause, **fields)

    def cut(self, pairs, kind="cut"):
        pairs = sorted(set(pairs))
        return self.span(
            kind,
            lambda: self.w.change_cuts(pairs, 1, kind),
            lambda: self.w.change_cuts(pairs, -1, kind),
            pairs=pairs,
        )

    def down(self, nodes, how=signal.SIGKILL, **fields):
        def stop():
            for node in nodes:
                self.w.notice_death(node)
                self.w.procs[node].ended_by_us = True
                self.w.procs[node].send_signal(how)
            for node in nodes:
                self.w.end(node, how)

        def start():
            for node in nodes:
                self.w.start(node)
                if node in self.damaged:
                    self.damaged[node] = now()

        return self.span(
            "kill" if how == signal.SIGKILL else "term", stop, start, nodes=nodes, **fields
        )

    def paused(self, nodes):
        return self.span(
            "pause",
            lambda: [self.w.pause(n) for n in nodes],
            lambda: [self.w.procs[n].send_signal(signal.SIGCONT) for n in nodes],
            nodes=nodes,
        )

    def hold(self, dice):
        time.sleep(
            dice.choice(
                [
                    dice.uniform(0.02, 0.3),
                    dice.uniform(0.3, 2),
                    dice.uniform(0.3, 2),
                    dice.uniform(2, 5),
                    dice.uniform(2, 5) if dice.random() < 0.75 else dice.uniform(7, 14),
                ]
            )
        )

    def some_grantors(self, dice):
        names = dice.sample(list(self.members), dice.choice([1, 1, 1, 2]))
        return (
            [self.leader] + [n for n in names[1:] if n != self.leader]
            if self.leader and dice.random() < 0.6
            else names
        )

    @staticmethod
    def between(left, right, dice):
        out, back = (
            [(a, b) for a in left for b in right if a != b],
            [(b, a) for a in left for b in right if a != b],
        )
        return dice.choice([out + back, out + back, out, back])

    def observe(self, over):
        """Asks each grantor for its role, which the checker needs only to know when one is recovering."""
        roles, asked = {}, {}
        while not over.wait(0.05):
            for name, endpoint in list((self.ghosts | self.members).items()):
                if endpoint in asked and asked[endpoint].done():
                    answer = asked.pop(endpoint).result()
                    status = (
                        answer["value"]
                        if answer["outcome"] == "ok"
                        else {"role": "unreachable", "trouble": None}
                    )
                    state = {key: status.get(key) for key in ("role", "term", "ledger_differs")}
                    if roles.get(name) != (state, name in self.ghosts):
                        roles[name] = state, name in self.ghosts
                        self.w.note(
                            "role",
                            node=name,
                            trouble=status["trouble"],
                            removed=name in self.ghosts,
                            **state,
                        )
                    if status["role"] == "leader" and status["term"] >= self.term:
                        self.leader, self.term = name, status["term"]
                    if status["role"] in ("leader", "follower") and answer[
                        "sent"
                    ] > self.damaged.get(name, float("inf")):
                        self.damaged.pop(name, None)
                if endpoint not in asked:
                    asked[endpoint] = self.w.ask("admin", "status", member=endpoint_json(endpoint))

    def measure(self):
        """Notes how many batches went through mergers. With 8 peers on a busy machine, a leader appoints them unasked."""
        while not self.load.over.wait(0.3):
            if node := self.leader:
                merged, all = (
                    self.w.metric(node, f"grantor_{kind}_batches_total").result(60)["value"]
                    for kind in ("merged", "refill")
                )
                merged is None or all is None or self.w.note(
                    "batches", pid=self.w.procs[node].pid, merged=merged, all=all
                )

    # Grantors.

    def keep_copy(self, node):
        copy = self.w.data / f"copy-{next(self.serial)}"
        shutil.copytree(self.w.homes[node] / "grantor", copy)
        self.copies.setdefault(self.w.homes[node], []).append(copy)
        return copy

    def reboot(self, node):
        shutil.rmtree(self.w.runtime(node), ignore_errors=True)

    def damage(self, node, dice):
        """Gives a stopped grantor an old or empty disk, unless a majority of the disks would then be bad."""
        with self.lock:
            if len(self.damaged.keys() - {node}) >= (
                2 if len(self.members) >= 5 and not self.changing.locked() else 1
            ):
                return
            self.damaged[node] = float("inf")
        folder, copies = self.w.homes[node] / "grantor", self.copies.get(self.w.homes[node])
        shutil.rmtree(folder, ignore_errors=True)
        old = copies and (dice.random() < 0.7 or self.w.vouch)
        if old:
            shutil.copytree(dice.choice(copies), folder)
        self.w.note("disk", node=node, state="old" if old else "empty")

    def crash_grantor(self, dice):
        with self.take(self.some_grantors(dice)) as nodes, self.down(nodes):
            for node in nodes:
                (self.w.homes[node] / "grantor").exists() and self.keep_copy(node)
                dice.random() < 0.3 and self.reboot(node)
            self.hold(dice)

    def pause_grantor(self, dice):
        with self.take(self.some_grantors(dice)) as nodes, self.paused(nodes):
            self.hold(dice)

    def bad_disk(self, dice):
        with self.take(self.some_grantors(dice)) as nodes, self.down(nodes):
            for node in nodes:
                self.damage(node, dice)
                dice.random() < 0.5 and self.reboot(node)
            time.sleep(dice.uniform(0, 0.5))

    def power_cut(self, dice):
        with self.take(list(self.members)) as nodes, self.down(nodes):
            for node in nodes:
                self.reboot(node)
                dice.random() < 0.4 and self.damage(node, dice)
            time.sleep(dice.uniform(0, 1.5))

    def ack_then_power_cut(self, dice):
        """Every grantor, and some peers, lose power the moment that a revocation is acknowledged. Best with SYNC_MS."""
        with (
            self.take(list(self.members) + dice.sample(PEERS[1:], dice.choice([0, 0, 2]))) as nodes,
            contextlib.ExitStack() as dark,
        ):
            trees = self.racers(dice)
            if trees and len(nodes) >= len(self.members):
                self.load.revoke(trees[0][0], then=lambda: dark.enter_context(self.down(nodes)))
                for node in [
                    n for n in nodes if n in GRANTORS and self.w.procs[n].poll() is not None
                ]:
                    self.reboot(node)
                    dice.random() < 0.15 and self.damage(node, dice)
        time.sleep(0.7)

    def revoke_then_crash(self, dice):
        """One member misses a revocation. Those that have it crash, and one of them forgets it."""
        cap = self.load.busy(dice)
        with self.take(list(self.members)) as nodes, contextlib.ExitStack() as faults:
            if not cap or len(nodes) < 3:
                return
            behind, forgetful, *rest = dice.sample(nodes, len(nodes))
            with self.paused([forgetful]), contextlib.suppress(OSError):
                self.copies[self.w.homes[forgetful]] = [self.keep_copy(forgetful)]
            with self.cut([p for n in GRANTORS if n != behind for p in [(n, behind), (behind, n)]]):
                self.load.revoke(cap)
                faults.enter_context(self.down(rest))
                with self.down([forgetful]):
                    self.damage(forgetful, dice)
            self.load.w.ask("admin", "show", cap=cap["id"])
            self.load.read(cap, ("direct", 200, 8, 2), 4)
            time.sleep(dice.uniform(0.5, 2))

    def split_grantors(self, dice):
        few = self.some_grantors(dice)
        others = [g for g in GRANTORS if g not in few]
        if dice.random() < 0.3:
            others = [dice.choice([g for g in list(self.members) if g not in few] or others)]
        with self.cut(self.between(few, others, dice)):
            self.hold(dice)

    def isolate_leader(self, dice):
        """Devices still reach the leader, but the other grantors do not."""
        with self.take(list(self.members)) as nodes:
            if len(nodes) == len(self.members):
                with self.cut(
                    [
                        p
                        for g in GRANTORS
                        if g != self.leader
                        for p in [(g, self.leader), (self.leader, g)]
                    ]
                ):
                    time.sleep(3)
                time.sleep(4)

    def lone_blow(self, dice):
        """Only the leader is struck, and then all is well for 4 s."""
        with self.take(list(self.members)) as nodes:
            if len(nodes) == len(self.members):
                how = dice.choice(["kill", "pause", "mute", "deaf", "cut"])
                self.playing.name = f"leader_{how}"
                with self.strike([self.leader], how):
                    time.sleep(1)
                time.sleep(4)

    def nap(self, dice):
        """Every grantor freezes for 0.6 s, as on a paused host, while devices read the audit trail."""
        with self.take(list(self.members)) as nodes:
            if len(nodes) == len(self.members):
                browsers = [self.w.ask(name, "browse", ms=200) for name in ["admin", *AGENTS] * 2]
                time.sleep(0.15)
                with self.paused(nodes):
                    time.sleep(0.6)
                wait(browsers, 10)

    def mute_follower(self, dice):
        """One follower's packets do not reach the leader. Nothing else is wrong."""
        with self.take(list(self.members)) as nodes:
            if len(nodes) == len(self.members):
                with self.cut([(dice.choice([g for g in nodes if g != self.leader]), self.leader)]):
                    time.sleep(4)
                time.sleep(0.5)

    def change_members(self, dice):
        if not self.changing.acquire(blocking=False):
            return
        try:
            if len(self.members) <= 3 or len(self.members) < 6 and dice.random() < 0.4:
                self.add_member(dice)
            else:
                with self.take(self.some_grantors(dice)[:1]) as nodes:
                    for node in nodes:
                        self.repeat("remove", node, self.members[node].split("@")[0])
                        del self.members[node]
                        self.damaged.pop(node, None)
                        self.hold(dice)
                        self.w.procs[node].ended_by_us = True
                        self.w.end(node)
        finally:
            self.changing.release()

    def add_member(self, dice):
        if not set(GRANTORS) - self.members.keys() - self.ghosts.keys():
            self.lay_ghosts()
        node = dice.choice([g for g in GRANTORS if g not in self.members and g not in self.ghosts])
        self.w.homes[node] = self.w.data / f"{node}-{next(self.serial)}"
        endpoint = self.w.endpoint(node)
        self.w.start(node)
        self.repeat("add", node, endpoint)
        self.members[node] = endpoint

    def lay_ghosts(self):
        for node in list(self.ghosts):
            del self.ghosts[node]
            self.w.end(node)

    def replace_member(self, dice):
        """Replaces a member, often the leader, dead or alive, while counts run out and are revoked. The removed one
        comes back, told or not, often with its home from before the removal, and stays until the next replacement."""
        if not self.changing.acquire(blocking=False):
            return
        try:
            self.lay_ghosts()
            first = len(self.members) < 6 and (dice.random() < 0.5 or len(self.members) < 3)
            first and self.add_member(dice)
            with self.take(self.some_grantors(dice)[:1]) as nodes:
                for node in nodes:
                    home, old = self.w.homes[node], self.w.data / f"home-{next(self.serial)}"
                    with self.paused([node]), contextlib.suppress(OSError):
                        shutil.copytree(home, old)
                    with self.racing(dice, self.racers(dice)):
                        removal = threading.Thread(
                            target=self.repeat,
                            args=("remove", node, self.members[node].split("@")[0]),
                        )
                        with self.strike(
                            [node], dice.choice(["kill", "kill", "pause", "cut", None, None])
                        ):
                            removal.start()
                            removal.join(3)
                        removal.join()
                        self.ghosts[node] = self.members.pop(node)
                        self.damaged.pop(node, None)
                    how = dice.choice(["as it was", "rebooted", "old home", "old home"])
                    self.w.end(node)
                    if how == "old home":
                        self.w.homes[node] = old
                    how == "as it was" or self.reboot(node)
                    self.w.start(node)
                    self.w.note("ghost", node=node, how=how)
                    time.sleep(dice.uniform(0, 1))
                    first or self.add_member(dice)
        finally:
            self.changing.release()

    def old_home(self, dice):
        """Every removed key is destroyed. Then one member, which has acknowledged a revocation that another missed,
        comes back with its whole home from before some replacements, or with only its key. Its founder adds it again."""
        if not self.changing.acquire(blocking=False):
            return
        try:
            self.lay_ghosts()
            with self.take(list(self.members)) as nodes, contextlib.ExitStack() as cuts:
                if len(nodes) < max(3, len(self.members)) or self.damaged:
                    return
                for node in nodes:
                    if self.w.homes[node] not in self.first_homes:
                        with self.paused([node]):
                            self.first_homes[self.w.homes[node]] = shutil.copytree(
                                self.w.homes[node], self.w.data / f"home-{next(self.serial)}"
                            )
                (node, behind), trees = dice.sample(nodes, 2), self.racers(dice)
                home, empty = self.w.homes[node], dice.random() < 0.3
                cuts.enter_context(self.apart([behind], GRANTORS))
                for tree in trees:
                    self.load.revoke(tree[0])
                with self.down(
                    [n for n in nodes if n != behind] if dice.random() < 0.6 else [node]
                ):
                    self.damaged[node] = float("inf")
                    key = (home / "device.key").rename(self.w.data / f"key-{next(self.serial)}")
                    shutil.rmtree(home)
                    home.mkdir(0o700) if empty else shutil.copytree(self.first_homes[home], home)
                    key.rename(home / "device.key")
                    self.reboot(node)
                    self.w.note("disk", node=node, state="key_only" if empty else "old_home")
                    cuts.close()
                for tree in trees:
                    self.w.ask("admin", "show", cap=tree[0]["id"])
                self.repeat("add", node, self.members[node])
        finally:
            self.changing.release()

    def repeat(self, verb, node, argument):
        """Changes of members are said to be safe to repeat, so this does until one succeeds."""
        began, row = now(), None
        while now() - began < 50e6 and not (row and row["code"] == 0):
            row = self.w.cli("admin", "grantor", verb, argument, must=False, limit=20)
            row["code"] and time.sleep(0.3)
        self.w.note("members", verb=verb, node=node, began=began, code=row["code"], err=row["err"])

    # Links.

    def cut_peers(self, dice):
        far = GRANTORS if dice.random() < 0.7 else self.some_grantors(dice)
        with self.cut(
            self.between(dice.sample(PEERS, dice.choice([1, 1, 2, 3, len(PEERS)])), far, dice)
        ):
            self.hold(dice)

    def cut_agents(self, dice):
        far = dice.choice(
            [GRANTORS, self.some_grantors(dice), dice.sample(PEERS, 1), dice.sample(PEERS, 2)]
        )
        with self.cut(self.between(dice.sample(AGENTS + VICTIMS, 3), far, dice)):
            self.hold(dice)

    def random_cuts(self, dice):
        everyone = list(self.members) + PEERS + AGENTS
        with self.cut([tuple(dice.sample(everyone, 2)) for _ in range(dice.randint(5, 30))]):
            self.hold(dice)

    def flaky_links(self, dice):
        """Some links lose 15% of their packets, or have 2% answered with a reset."""
        left, right = dice.choice(
            [
                (dice.sample(PEERS, 4), GRANTORS),
                (GRANTORS, GRANTORS),
                (AGENTS, GRANTORS),
                (AGENTS, PEERS),
                (list(CACHES), PEERS),
            ]
        )
        with (
            self.racing(dice, self.racers(dice)),
            self.cut(self.between(left, right, dice), dice.choice(["lossy", "resets"])),
        ):
            self.hold(dice)

    def cut_then_lossy(self, dice):
        """Readers lose two peers for some seconds, and then some of their packets."""
        peers = dice.sample(PEERS[1:], 2)
        with (
            self.racing(dice, self.racers(dice, peers, go_on=1)),
            self.cut(self.between(AGENTS, PEERS, dice), "lossy"),
        ):
            with self.apart(AGENTS, peers, dice.choice(["both", "out", "back"])):
                time.sleep(dice.uniform(3, 8))
            time.sleep(dice.uniform(1, 3))

    def slow_leader(self, dice):
        """The leader runs for a few ms at a time."""
        with self.take([self.leader]) as nodes, self.racing(dice, self.racers(dice)):
            for _ in range(dice.randint(5, 25) * len(nodes)):
                with self.paused(nodes):
                    time.sleep(dice.uniform(0.01, 0.12))
                time.sleep(dice.uniform(0.001, 0.01))

    def lose_leader(self, dice):
        """Peers lose the leader, and nothing else."""
        with self.apart(
            dice.sample(PEERS, dice.choice([2, 4, 8])),
            [self.leader] * bool(self.leader),
            dice.choice(["both", "out", "back"]),
        ):
            self.hold(dice)

    def long_absence(self, dice):
        """A fault that outlasts what lines, idle connections and routes are kept for."""
        who = dice.choice(
            [dice.sample(PEERS[1:], 2), list(CACHES), [self.leader], list(self.members), []]
        )
        with self.take(who) as nodes:
            with self.racing(dice, self.racers(dice, [n for n in nodes if n in PEERS])):
                with (
                    self.strike(nodes, dice.choice(BLOWS))
                    if who
                    else self.apart(AGENTS[:2], dice.choice([GRANTORS, PEERS]))
                ):
                    time.sleep(dice.choice([25, 68]))

    def split_all(self, dice):
        left = (
            self.some_grantors(dice)
            + dice.sample(PEERS, dice.randint(0, 3))
            + dice.sample(AGENTS, dice.randint(0, 2))
        )
        with self.cut(
            self.between(left, [n for n in GRANTORS + PEERS + AGENTS if n not in left], dice)
        ):
            self.hold(dice)

    def ambush(self, dice):
        """Revokes while peers hold units and cannot hear of it, so that the leak is as large as it can be."""
        peers, caps = (
            dice.sample(PEERS, dice.choice([2, 4, 6, len(PEERS)])),
            [self.load.busy(dice) for _ in range(3)],
        )
        with self.cut(self.between(peers, GRANTORS, dice)):
            caps = [cap for cap in caps if cap]
            answers = [self.w.ask("admin", "revoke", cap=cap["id"]) for cap in caps]
            for cap, answer in zip(caps, answers):
                if answer.result(60)["outcome"] == "ok":
                    self.load.bury(cap)
                    self.w.ask("admin", "fence", cap=cap["id"], ms=6000)
            for cap in self.load.reading():
                self.load.caps[cap["id"]]["dead"] and self.load.read(
                    cap, ("sweep", 0, 1, 1), 60, role="ghost"
                )
            time.sleep(dice.uniform(0.2, 1.5))

    def ambush_windows(self, dice):
        """Revokes or renews a busy job with several windows, which its peers cannot hear of."""
        windows = dice.choice([2, 4, 16])
        cap = self.load.grant(
            dice.choice(AGENTS),
            dice.choice([4000, HUGE]),
            steady=True,
            leaves=windows + dice.choice([0, 0, 1, 5]),
        )
        if cap:
            self.load.widen(cap, windows - 1)
            self.load.read(cap, ("library", 1500, 200, dice.choice([4, 10**9])), 3, "racer")
            time.sleep(dice.choice([dice.uniform(0, 0.2), dice.uniform(0.8, 1.6)]))
            with self.apart(PEERS, GRANTORS, dice.choice(["both", "back"])):
                self.w.call("admin", dice.choice(["revoke", "revoke", "renew"]), cap=cap["id"])
                time.sleep(dice.uniform(0.3, 1))

    def grudge(self, dice):
        """a0 and a1 lose the peers for 6 s. Well after that, two mirrors lose the grantors. a2 and a3 are the control."""
        with self.take(PEERS) as nodes:
            if len(nodes) == len(PEERS):
                with self.apart(["a0", "a1"], PEERS):
                    time.sleep(6)
                time.sleep(4)
                for peers in ["p1", "p3"], ["p2", "p4"]:
                    with self.apart(peers, GRANTORS):
                        time.sleep(2)
                    time.sleep(1)

    def lurk(self, dice):
        """Freezes peers that have full stocks, revokes, and wakes them, cut off, to a queue of new reads."""
        caps = [
            cap
            for cap in [self.load.grant(agent, 10**9) for agent in dice.sample(AGENTS, 2)]
            if cap
        ]
        for cap in caps:
            cap["dead"] = True  # Keeps the other workers off it.
            cap["folders"] = dice.sample(cap["folders"], dice.choice([1, 2, 5]))
            self.load.read(
                cap,
                (
                    dice.choice(["library", "direct"]),
                    0,
                    dice.choice([1, 2, 6]),
                    dice.choice([4, 40, 400]),
                ),
                0.45,
            )
        time.sleep(0.4)
        with self.take(PEERS) as nodes, contextlib.ExitStack() as frozen:
            frozen.enter_context(self.paused(nodes))
            with self.cut([p for n in nodes for g in GRANTORS for p in [(n, g), (g, n)]]):
                for cap in caps:
                    self.load.revoke(cap)
                    self.load.read(cap, ("direct", 0, 400, 1), 0.1)
                time.sleep(0.02)
                frozen.close()
                time.sleep(0.3)

    # The leader's credit. p0 is spared, so that reads stay owed.

    def strike(self, nodes, how):
        if how in ("kill", "pause"):
            return self.down(nodes) if how == "kill" else self.paused(nodes)
        out = [(n, m) for n in nodes for m in GRANTORS + PEERS * (n in GRANTORS) if m != n]
        back = [(m, n) for n, m in out]
        return (
            self.cut({"mute": out, "deaf": back, "cut": out + back}[how])
            if how
            else contextlib.nullcontext()
        )

    def apart(self, left, right, ways="both"):
        out = [(a, b) for a in left for b in right if a != b]
        return self.cut(out * (ways != "back") + [(b, a) for a, b in out] * (ways != "out"))

    @contextlib.contextmanager
    def cast(self, dice):
        """The leader, and one to four peers. None and none if another fault has the leader."""
        peers = dice.sample(PEERS[1:], dice.choice([1, 1, 2, 4]))
        peers += (
            [self.w.liar]
            if self.w.liar and self.w.liar not in peers and dice.random() < 0.4
            else []
        )
        with self.take([self.leader] + peers) as nodes:
            leaders, peers = [n for n in nodes if n in GRANTORS], [n for n in nodes if n in PEERS]
            yield (leaders[0], peers) if leaders and peers else (None, [])

    def racers(self, dice, peers=(), go_on=2.5):
        """Reads small counts at `peers` and elsewhere, and returns when they still have credit but are about to run out."""
        trees, lead = [self.load.small_tree(dice) for _ in range(2)], dice.uniform(0.35, 0.6)
        for tree in trees:
            for cap in tree:
                rate = min(
                    2500,
                    max(100, int((tree[0]["reads"] - dice.randint(260, 700)) / lead / len(tree))),
                )
                only = [
                    *peers,
                    *dice.sample(PEERS, dice.choice([0, 1, 3]) if peers else 3),
                    *filter(None, [self.w.liar]),
                ]
                mode = "direct" if not go_on or dice.random() < 0.8 else "library"
                self.load.read(
                    cap,
                    (mode, rate, dice.choice([8, 32, 100]), dice.choice([1, 4, 20])),
                    lead + go_on,
                    "racer",
                    only,
                )
        time.sleep(lead)
        return [tree for tree in trees if tree]

    @contextlib.contextmanager
    def racing(self, dice, trees, peers=()):
        """Revokes some of the trees, or a part, around now. Uses up the others at the peers that are spared. Afterwards asks `peers` for more."""
        timers = []
        for tree in trees:
            if dice.random() < 0.5:
                timers.append(
                    threading.Timer(
                        dice.choice([0, dice.uniform(0, 0.05), dice.uniform(0.05, 0.5)]),
                        self.load.revoke,
                        [dice.choice(tree)],
                    )
                )
            else:
                args = (
                    dice.choice(tree),
                    ("direct", 3000, 32, 8),
                    1,
                    "racer",
                    [p for p in PEERS if p not in peers],
                )
                timers.append(threading.Timer(dice.uniform(0.05, 0.3), self.load.read, args))
            timers[-1].start()
        yield
        for timer in timers:
            timer.join()
        for cap in [cap for tree in trees for cap in tree if peers]:
            self.load.read(cap, ("direct", 1000, 64, 1), 0.2, "racer", peers)

    def linger(self, dice, peers):
        """Holds a fault. If that was for long, asks how many of the steady leaves' units are stuck with `peers`."""
        seconds = dice.choice([dice.uniform(0.02, 0.2), dice.uniform(0.2, 1), dice.uniform(1, 2.5)])
        time.sleep(seconds)
        if seconds > 0.6:
            wait(
                [
                    self.w.ask("admin", "show", cap=cap["id"], away=peers, cause=self.playing.name)
                    for cap in self.load.steady
                ],
                0.2,
            )

    def fall_together(self, dice):
        """The leader and some enrolled peers fail at once, or nearly, and come back in either order."""
        with self.cast(dice) as (leader, peers):
            if leader:
                with (
                    self.racing(dice, self.racers(dice, peers), peers),
                    contextlib.ExitStack() as a,
                    contextlib.ExitStack() as b,
                ):
                    parts = (
                        [[leader] + peers]
                        if dice.random() < 0.5
                        else dice.sample([[leader], peers], 2)
                    )
                    for stack, nodes in zip((a, b), parts):
                        stack.enter_context(self.strike(nodes, dice.choice(BLOWS)))
                    self.linger(dice, peers)
                    dice.choice([a, b]).close()
                    time.sleep(dice.uniform(0, 0.3))

    def successor(self, old):
        end, term = time.monotonic() + 1.5, self.term
        while time.monotonic() < end:
            asked = {
                self.w.ask("admin", "status", member=endpoint_json(e)): n
                for n, e in list(self.members.items())
                if n != old
            }
            for future in wait(asked, 0.03).done:
                status = future.result()["value"]
                if (
                    isinstance(status, dict)
                    and status["role"] == "leader"
                    and status["term"] >= term
                ):
                    return asked[future]
            time.sleep(0.004)

    def fall_twice(self, dice):
        """The successor falls as soon as it is seen to lead. Some peers sleep through one change, or both."""
        with self.cast(dice) as (leader, peers):
            if leader:
                with (
                    self.racing(dice, self.racers(dice, peers), peers),
                    contextlib.ExitStack() as first,
                    contextlib.ExitStack() as away,
                ):
                    first.enter_context(self.strike([leader], dice.choice(BLOWS)))
                    away.enter_context(self.strike(peers, dice.choice(BLOWS + [None])))
                    with self.take([self.successor(leader)]) as nodes:
                        dice.random() < 0.4 and away.close()
                        time.sleep(dice.choice([0, 0, dice.uniform(0, 0.1)]))
                        with self.strike(nodes, dice.choice(BLOWS)):
                            len(self.members) < 5 and first.close()
                            self.linger(dice, peers)

    def deposed(self, dice):
        """The leader loses the other grantors, and some peers hear nobody else."""
        with self.cast(dice) as (leader, peers):
            if leader:
                others = [g for g in GRANTORS if g != leader]
                with self.racing(dice, self.racers(dice, peers), peers), self.apart(peers, others):
                    with self.apart([leader], others, dice.choice(["both", "both", "out", "back"])):
                        self.linger(dice, peers)
                    time.sleep(dice.uniform(0, 0.2))

    def zombie(self, dice):
        """The leader freezes with its credit whole, and some peers with it. Its successor revokes those leaves, or lets
        their counts be used up. Then it wakes, cut off with those peers, to a queue of reads."""
        with self.cast(dice) as (leader, peers), contextlib.ExitStack() as frozen:
            if leader:
                trees, rest = (
                    self.racers(dice, peers, go_on=0),
                    [p for p in PEERS if p not in peers],
                )
                time.sleep(0.03)
                frozen.enter_context(self.paused([leader] + peers * (dice.random() < 0.5)))
                with (
                    self.apart([leader] + peers, [g for g in GRANTORS if g != leader]),
                    self.apart([leader], rest + AGENTS),
                ):
                    ends = []
                    for tree in trees:
                        if dice.random() < 0.6:
                            self.load.revoke(tree[0])
                        else:
                            ends += [
                                self.load.read(cap, ("direct", 0, 16, 8), 0.7, "racer", rest)
                                for cap in tree
                            ]
                    wait(ends, 0.8)
                    for cap in [cap for tree in trees for cap in tree]:
                        self.load.read(cap, ("direct", 0, 40, 1), 0.3, "racer", peers)
                    time.sleep(0.01)
                    frozen.close()
                    time.sleep(dice.uniform(0.2, 0.6))

    def crash_after_advance(self, dice):
        """Nothing commits any more, so what the leader now advances is never logged. The peers that got it crash and restart."""
        with self.cast(dice) as (leader, peers):
            if leader:
                with self.racing(dice, self.racers(dice, peers), peers):
                    with (
                        self.apart([leader], GRANTORS, "out")
                        if dice.random() < 0.8
                        else contextlib.nullcontext()
                    ):
                        time.sleep(dice.uniform(0, 0.04))
                        with self.down(peers + [leader] * (dice.random() < 0.4)):
                            pass
                        time.sleep(dice.choice([0, dice.uniform(0.1, 0.8)]))
                time.sleep(0.3)

    def dismiss_mirror(self, dice):
        """Ends a mirror's appointment as the leader falls, and then appoints it again. In between it may spend only what it has."""

        def until_done(*args):
            for _ in range(20):
                if self.w.cli("admin", "mirror", *args, must=False)["code"] == 0:
                    return
                time.sleep(0.2)
            self.w.cli("admin", "mirror", *args)

        with self.cast(dice) as (leader, peers), contextlib.ExitStack() as blow:
            if leader:
                peer, trees = peers[0], self.racers(dice, peers)
                with self.racing(dice, trees, peers):
                    blow.enter_context(
                        self.strike(
                            [leader] + peers * (dice.random() < 0.5), dice.choice(BLOWS + [None])
                        )
                    )
                    healing = threading.Timer(dice.uniform(0.05, 0.8), blow.pop_all().close)
                    blow.callback(healing.join)
                    healing.start()
                    with self.span(
                        "dismiss",
                        lambda: until_done("remove", "s", "--to", peer),
                        lambda: until_done(*self.w.appointment("s", peer)[1:]),
                        nodes=[peer],
                    ):
                        for cap in [cap for tree in trees for cap in tree]:
                            self.load.read(cap, ("direct", 500, 16, 1), 1, "racer", [peer])
                        time.sleep(1.2)

    # Reserves and checks.

    def stock_up(self, dice, caps, peers, seconds, rates=(800, 1200)):
        """Reads each leaf at one of `peers`, and returns when it has had the time to earn a whole reserve."""
        for cap in caps:
            self.load.read(
                cap,
                ("direct", dice.choice(rates), 32, 10**9),
                seconds,
                "racer",
                [dice.choice(peers)],
            )
        time.sleep(1.4)
        wait([self.w.ask("admin", "show", cap=cap["id"]) for cap in caps], 0.2)

    def unpushed(self, dice):
        """Ends leaves with large reserves, whose peers reach only one grantor, which the leader cannot reach. Then nothing
        more happens, or that grantor is left alone, or the leader falls, or the other voters restart, one with a bad disk."""
        with (
            self.take(list(self.members)) as nodes,
            self.take(dice.sample(PEERS[1:], 2)) as peers,
            contextlib.ExitStack() as faults,
        ):
            leader = self.leader
            if not peers or leader not in nodes or len(nodes) < max(3, len(self.members)):
                return
            behind = dice.choice([n for n in nodes if n != leader])
            others, how = (
                [n for n in nodes if n != behind],
                dice.choice(["nothing", "nothing", "alone", "leader", "restart"]),
            )
            roots = [
                cap
                for cap in [
                    self.load.grant(dice.choice(AGENTS), HUGE, steady=True) for _ in range(2)
                ]
                if cap
            ]
            leaves = [
                (
                    dice.random() < 0.5
                    and self.load.pass_on(root, [dice.choice(AGENTS)], 10**6, dice.random() < 0.5)
                    or [root]
                )[0]
                for root in roots
            ]
            self.stock_up(dice, leaves, peers, 3.5)
            # One change of the router's, so that the reserves are still large.
            pairs = [(p, n) for p in peers for n in GRANTORS + PEERS if n not in (behind, p)] + [
                (behind, n) for n in (others if how == "alone" else [leader])
            ]
            faults.enter_context(self.cut(pairs + [(b, a) for a, b in pairs]))
            wait(
                [
                    self.w.ask("admin", dice.choice(["revoke", "revoke", "renew"]), cap=root["id"])
                    for root in roots
                ],
                7,
            )
            if how == "leader":
                faults.enter_context(self.strike([leader], dice.choice(BLOWS)))
            elif how == "restart":
                with self.down(others):
                    dice.random() < 0.7 and self.damage(dice.choice(others), dice)
            time.sleep(dice.uniform(0.8, 2))

    def forfeits(self, dice):
        """Kills the only peer of some leaves, as they read or 4 s after they slowed down or stopped."""
        with self.take([dice.choice(PEERS[1:])]) as peers:
            root = (
                self.load.grant(
                    dice.choice(AGENTS), dice.choice([2500, 4000, 8000, HUGE]), steady=True
                )
                if peers
                else None
            )
            if root:
                shape = dice.choice(["alone", "pooled", "reserved"])
                reads = root["reads"] // (1 if shape == "pooled" else 2)
                leaves = (
                    [root]
                    if shape == "alone"
                    else self.load.pass_on(root, dice.sample(AGENTS, 2), reads, shape == "pooled")
                )
                self.stock_up(dice, leaves, peers, 1.7, (100, 250, 250, 600, 1500))
                if dice.random() < 0.25:
                    for cap in leaves * (dice.random() < 0.6):
                        self.load.read(cap, ("direct", 30, 2, 10**9), 4.5, "racer", peers)
                    time.sleep(4.3)
                with self.down(peers):
                    time.sleep(dice.uniform(0, 0.2))

    def recall(self, dice):
        """Delegates, or tops a child up with, units that lie in a reserve, as its peer or the leader fails. Then both use their counts up."""
        with (
            self.take([dice.choice(PEERS[1:])]) as peers,
            self.take([self.leader] * (dice.random() < 0.4)) as leader,
        ):
            root = self.load.grant(dice.choice(AGENTS), 6000, steady=True) if peers else None
            if root:
                children = self.load.pass_on(root, [dice.choice(AGENTS)], 10, False)
                self.stock_up(dice, [root], peers, 1.45, (800,))
                shown = self.w.call("admin", "show", cap=root["id"])
                if shown["outcome"] == "ok":
                    units = shown["value"][0]["units"]
                    reads = max(1, units["free"] + units["outstanding"] // 4)
                    with (
                        self.strike(peers, dice.choice(BLOWS + [None] * 4)),
                        self.strike(leader, dice.choice(BLOWS)),
                    ):
                        if children and dice.random() < 0.5:
                            self.w.call(
                                root["holder"], "top_up", cap=children[0]["id"], reads=reads
                            )
                        else:
                            children += self.load.pass_on(root, [dice.choice(AGENTS)], reads, False)
                    wait(
                        [
                            self.load.read(cap, ("drain", 4000, 16, 10**9), 2, "racer")
                            for cap in children
                        ]
                        + [self.load.read(root, ("direct", 2000, 32, 10**9), 1, "racer", peers)],
                        2,
                    )

    # Resting units.

    def settle(self, dice, tree, seconds=0.3):
        """Reads each leaf at one peer until its units rest there. Returns those peers."""
        homes = [dice.choice(PEERS[1:]) for _ in tree]
        wait(
            [
                self.load.read(cap, ("direct", 150, 2, 10**9), seconds, "racer", [home])
                for cap, home in zip(tree, homes)
            ],
            3,
        )
        return sorted(set(homes))

    def rest_through_election(self, dice):
        """Units rest at their homes while the leader falls, with or without those. Then the leaves are revoked, or used up elsewhere."""
        trees = [tree for tree in [self.load.small_tree(dice) for _ in range(2)] if tree]
        homes = self.settle(dice, [cap for tree in trees for cap in tree])
        time.sleep(dice.choice([0, 0, 0.3, 1.3]))
        with self.take([self.leader]) as leader, self.take(homes * (dice.random() < 0.6)) as peers:
            with (
                self.racing(dice, trees, homes),
                self.strike(peers, dice.choice(BLOWS)),
                contextlib.ExitStack() as fallen,
            ):
                fallen.enter_context(self.strike(leader, dice.choice(BLOWS)))
                time.sleep(dice.uniform(0.1, 0.8))
                dice.random() < 0.5 and fallen.close()
                self.linger(dice, peers)

    def two_silent(self, dice):
        """A leaf's home falls silent, and then the peer that it turns to. They wake after it was revoked, renewed or left alone."""
        cap = self.load.grant(dice.choice(AGENTS), dice.choice([2000, HUGE]), steady=True)
        with self.take(dice.sample(PEERS[1:], 2)) as peers, contextlib.ExitStack() as silent:
            if cap and len(peers) == 2:
                for peer in peers:
                    self.load.read(cap, ("direct", 0, 32, 10**9), 0.1, "racer", [peer])
                    time.sleep(0.08)
                    silent.enter_context(
                        self.strike([peer], dice.choice(["pause", "pause", "mute", "cut", "kill"]))
                    )
                self.load.read(cap, ("library", 200, 8, 8), 3, "racer")
                time.sleep(dice.uniform(0.2, 2.2))
                dice.random() < 0.6 and self.load.revoke(cap)
                self.load.read(cap, ("direct", 0, 100, 1), 0.3, "racer", peers)
                time.sleep(0.05)

    def pool_at_rest(self, dice):
        """Pooled siblings rest at several peers, one of which may fail, while another sibling uses the pool up."""
        root = self.load.grant(dice.choice(AGENTS), dice.choice([300, 600, 1500]), steady=True)
        leaves = (
            self.load.pass_on(root, [dice.choice(AGENTS) for _ in range(4)], root["reads"], True)
            if root
            else []
        )
        if leaves:
            homes = self.settle(dice, leaves[1:], 0.15)
            with (
                self.take(dice.sample(homes, dice.choice([0, 1]))) as peers,
                self.strike(peers, dice.choice(BLOWS)),
            ):
                wait([self.load.read(leaves[0], ("drain", 0, 8, 50), 2, "racer")], 2.5)

    def delegate_the_rest(self, dice):
        """Asks for nearly all that a parent has left while it is being read, and repeats that as it is told to."""
        root = self.load.grant(dice.choice(AGENTS), 2000, steady=True)
        if root:
            self.settle(dice, [root], 0.1)
            self.load.read(root, ("library", dice.choice([2, 5, 20]), 1, 10**9), 2, "racer")
            for _ in range(6):
                time.sleep(0.2)
                for child in self.load.pass_on(root, [dice.choice(AGENTS)], 1935, False):
                    return self.load.read(child, ("drain", 0, 16, 20), 2, "racer")

    def top_up_then_burst(self, dice):
        """Uses a count up, tops it up, and sends many reads at once."""
        cap = self.load.grant(dice.choice(AGENTS), 100, steady=True)
        if cap:
            wait([self.load.read(cap, ("drain", 0, 4, 10**9), 2, "racer")], 3)
            time.sleep(0.3)
            if self.w.call("admin", "top_up", cap=cap["id"], reads=3000)["outcome"] == "ok":
                self.load.read(cap, ("library", 0, dice.choice([32, 200]), 1), 0.1, "racer")

    def few_leaves(self, dice):
        """Under a limit of 3 leaves, child after child leaves units on a peer that cannot hear, and is revoked. Then the top is."""
        root = self.load.grant(dice.choice(AGENTS), HUGE, steady=True, leaves=3)
        with self.take(dice.sample(PEERS[1:], 5)) as peers, contextlib.ExitStack() as deaf:
            children = []
            for peer in peers if root else []:
                for child in self.load.pass_on(
                    root, [dice.choice(AGENTS)], 1000, dice.random() < 0.5, leaves=1
                ):
                    wait(
                        [self.load.read(child, ("direct", 300, 2, 10**9), 0.1, "racer", [peer])], 2
                    )
                    deaf.enter_context(self.strike([peer], "cut"))
                    self.load.revoke(child)
                    children.append(child)
            root and self.load.revoke(root)
            wait(
                [
                    self.load.read(child, ("sweep", 0, 1, 1), 5, "ghost", peers)
                    for child in children
                ],
                1,
            )

    def borrow(self, dice):
        """Another member asks under a busy capability that is not its own."""
        if cap := self.load.busy(dice):
            other = dice.choice([agent for agent in AGENTS if agent != cap["holder"]])
            self.load.read(
                cap | {"holder": other},
                (dice.choice(["library", "direct"]), 200, 8, 3),
                1,
                "borrower",
            )

    # On-demand mirrors, and clocks.

    def strike_cache(self, dice):
        """On-demand mirrors die, freeze, or lose the grantors, their sources or the readers."""
        with self.take(dice.sample(list(CACHES), dice.choice([1, 1, 2]))) as nodes:
            how = dice.choice(BLOWS + ["apart", "out", "back", "island", "readers"])
            self.playing.name = f"cache_{how}"
            if nodes:
                with self.racing(dice, self.racers(dice, nodes), nodes):
                    with (
                        self.apart(nodes, AGENTS, dice.choice(["both", "out", "back"]))
                        if how == "readers"
                        else self.strike_peers(nodes, how)
                    ):
                        self.hold(dice)

    def spoil_cache(self, dice):
        """An on-demand mirror is killed, and comes back with a cache that is empty, old, cut short or has flipped bits."""
        with self.take([dice.choice(list(CACHES))]) as nodes, self.down(nodes):
            for node in nodes:
                folder, kept, how = (
                    self.w.homes[node] / "fetched",
                    self.w.data / f"fetched-{node}",
                    dice.choice(["empty", "old", "short", "flipped"]),
                )
                if how == "empty" or how == "old" and kept.exists():
                    shutil.rmtree(folder, ignore_errors=True)
                    how == "old" and shutil.copytree(kept, folder)
                elif how == "old" and folder.exists():
                    shutil.copytree(folder, kept)
                for path in (
                    [p for p in folder.rglob("*") if p.is_file() and p.stat().st_size]
                    if how in ("short", "flipped")
                    else []
                ):
                    with open(path, "r+b") as file:
                        size = path.stat().st_size
                        how == "short" and file.truncate(dice.randrange(size))
                        for at in [dice.randrange(size) for _ in range(1 + size // 100_000)] * (
                            how == "flipped"
                        ):
                            os.pwrite(
                                file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 1]), at
                            )
                self.w.note("disk", node=node, state=f"cache_{how}")
        time.sleep(0.3)

    def strike_sources(self, dice):
        """Full copies fail while on-demand mirrors fetch from them, and the readers' capabilities are revoked."""
        with (
            self.take(
                dice.sample([p for p in PEERS if p not in CACHES], dice.choice([1, 2, 4]))
            ) as nodes,
            self.racing(dice, self.racers(dice, list(CACHES)), list(CACHES)),
            self.strike(nodes, dice.choice(BLOWS)),
        ):
            self.linger(dice, nodes)

    def dismiss_cache(self, dice):
        """Dismisses an on-demand mirror that cannot hear of it, reads there, and appoints it again."""

        def until_done(do):
            for _ in range(30):
                if do():
                    return
                time.sleep(0.3)
            raise RuntimeError("an appointment could not be changed")

        with self.take([dice.choice(list(CACHES))]) as nodes:
            for node in nodes:
                trees = self.racers(dice, nodes)
                dismiss = lambda: (
                    self.w.call("admin", "dismiss", share="s", peer=node)["outcome"]
                    not in ("NoMajority", "Overloaded", "Unavailable", "StaleRequest")
                )
                appoint = lambda: (
                    self.w.cli("admin", *self.w.appointment("s", node), must=False)["code"] == 0
                )
                with contextlib.ExitStack() as deaf:
                    deaf.enter_context(
                        self.strike(nodes, dice.choice(["deaf", "cut", "pause", None]))
                    )
                    with self.span(
                        "dismiss",
                        lambda: until_done(dismiss),
                        lambda: until_done(appoint),
                        nodes=nodes,
                    ):
                        for cap in [cap for tree in trees for cap in tree]:
                            self.load.read(cap, ("direct", 500, 16, 1), 1, "racer", nodes)
                        time.sleep(dice.uniform(0, 0.6))
                        deaf.close()
                        time.sleep(0.7)

    def jump_clocks(self, dice):
        """Sets calendars forward or back, by a second to 40 years. It is no fault of the timeline's, as it may cost nothing."""
        for node in dice.sample(list(self.members) + PEERS + RELAYS, dice.choice([1, 3, 8])) + [
            self.leader
        ] * bool(self.leader):
            seconds = dice.choice([-1, 1]) * dice.choice(
                [0, 1, 70, 3600, 8 * 86400, 40 * 365 * 86400]
            )
            self.w.set_clock(node, seconds)
            self.w.note("clock", node=node, seconds=seconds)

    # Mergers.

    @contextlib.contextmanager
    def merging(self, dice):
        """One merger or both, and the other peers but p0."""
        asked = {self.w.metric(peer, "peer_merging"): peer for peer in PEERS}
        mergers = sorted(
            asked[future] for future in wait(asked, 0.05).done if future.result()["value"]
        )
        with self.take(dice.sample(mergers, min(len(mergers), dice.choice([1, 1, 2])))) as nodes:
            self.w.note("mergers", seen=mergers, struck=nodes)
            yield nodes, [p for p in PEERS[1:] if p not in mergers]

    def strike_peers(self, nodes, how):
        others = [p for p in PEERS if p not in nodes]
        if how in ("apart", "out", "back"):
            return self.apart(nodes, others, how)
        return self.apart(nodes, others + GRANTORS) if how == "island" else self.strike(nodes, how)

    def strike_merger(self, dice):
        """A merger dies, freezes, or loses the grantors, its members or both, in one direction or two."""
        with self.merging(dice) as (nodes, members):
            if nodes:
                how = dice.choice(BLOWS + ["apart", "out", "back", "island"])
                self.playing.name = f"merger_{how}"
                with (
                    self.racing(dice, self.racers(dice, members), members),
                    self.strike_peers(nodes, how),
                ):
                    self.linger(dice, nodes)

    def behind_merger(self, dice):
        """Members have only their seats, and then the merger fails with their batches and notices in hand. It comes back first."""
        with self.merging(dice) as (nodes, members), contextlib.ExitStack() as cut:
            if nodes and members:
                trees, early = self.racers(dice, members), dice.random() < 0.7
                early and cut.enter_context(self.apart(members, GRANTORS))
                time.sleep(dice.uniform(0, 0.1))
                with (
                    self.racing(dice, trees, members),
                    self.strike_peers(
                        nodes, dice.choice(["pause", "pause", "island", "out", "back", "kill"])
                    ),
                ):
                    time.sleep(dice.uniform(0.1, 0.9))
                    early or cut.enter_context(self.apart(members, GRANTORS))
                time.sleep(dice.uniform(0.1, 0.5))

    def merger_with_leader(self, dice):
        """Advances are inside a merger as the leader falls."""
        with self.merging(dice) as (nodes, members), self.take([self.leader]) as leader:
            if nodes and leader:
                with (
                    self.racing(dice, self.racers(dice, members), members),
                    contextlib.ExitStack() as a,
                    contextlib.ExitStack() as b,
                ):
                    a.enter_context(
                        self.strike_peers(
                            nodes, dice.choice(["pause", "pause", "out", "kill", "island"])
                        )
                    )
                    b.enter_context(self.strike(leader, dice.choice(BLOWS)))
                    self.linger(dice, nodes)
                    dice.choice([a, b]).close()
                    time.sleep(dice.uniform(0, 0.3))

    def island(self, dice):
        """Peers lose the grantors and all other peers, so that they certainly have no majority."""
        peers = dice.sample(PEERS[1:], dice.choice([1, 2, 3]))
        with self.racing(dice, self.racers(dice, peers), peers), self.strike_peers(peers, "island"):
            self.linger(dice, peers)

    # Followers, large revocations and relays.

    def freeze(self, dice):
        """Revokes followers while peers hold their units and cannot hear of it. Those wake to requests for a later version."""
        caps, peers = (
            self.living.family(dice),
            ["p0"] + dice.sample(PEERS[1:], dice.choice([0, 1, 2])),
        )
        for cap in caps:
            self.load.read(cap, ("direct", 1000, 16, 8), 0.45, "wanderer", peers)
        time.sleep(0.4)
        with self.take(peers) as peers, self.take([self.leader] * (dice.random() < 0.4)) as leader:
            if caps and peers:
                with (
                    self.strike_peers(peers, dice.choice(["pause", "cut", "deaf", "island"])),
                    contextlib.ExitStack() as blow,
                ):
                    self.load.revoke(
                        caps[0],
                        then=lambda: blow.enter_context(self.strike(leader, dice.choice(BLOWS))),
                    )
                    self.living.await_version(1)
                    self.living.await_version(1)
                    self.living.question(caps)
                    for cap in caps:
                        self.load.read(cap, PROBE, 1, "wanderer", peers)
                    time.sleep(dice.uniform(0, 0.1))

    def lag_mirror(self, dice):
        """One mirror loses the publisher, and nothing else."""
        with self.apart([dice.choice(PEERS[1:])], ["p0"]):
            time.sleep(6)

    def sweep(self, dice):
        """Revokes or renews a tree of thousands, or all that the crowd holds. The leader falls as that is issued, sent or acknowledged."""
        if not self.sweeping.acquire(blocking=False):
            return
        try:
            op = dice.choice(["revoke"] * 4 + ["renew", "revoke_holder"])
            size = dice.choice(
                [300, 1000, 3000]
                if self.w.slice
                else [20_000]
                if op == "revoke_holder"
                else [2200, 5000, 10_000]
            )
            if size <= self.crowd_left:
                self.crowd_left -= size
                with self.take(list(self.members)) as nodes:
                    self.revoke_crowd(dice, op, size, nodes)
        finally:
            self.sweeping.release()

    @contextlib.contextmanager
    def blow_later(self, dice, nodes, delay, seconds):
        """Strikes the leader after `delay`, at times its successor too, or cuts the power of all. Gives the means to start that."""
        how, twice = dice.choice(BLOWS + ["power"]), dice.random() < 0.3

        def blow():
            self.playing.name = "sweep"
            time.sleep(delay)
            leader = self.leader
            with (
                self.down(nodes)
                if how == "power"
                else self.strike([leader] if leader in nodes else [], how)
            ):
                for node in nodes * (how == "power"):
                    self.reboot(node)
                with self.paused(
                    [n for n in [twice and how != "power" and self.successor(leader)] if n in nodes]
                ):
                    time.sleep(seconds)

        thread = threading.Thread(target=blow)
        yield thread.start
        thread.ident and thread.join()

    def revoke_crowd(self, dice, op, size, nodes):
        load, holder = self.load, lambda: CROWD if op == "revoke_holder" else dice.choice(AGENTS)
        root = load.grant(
            dice.choice(AGENTS),
            dice.choice([size + 9000, HUGE]),
            True,
            bool(self.living) and dice.random() < 0.5,
            50_000,
        )
        tops = load.pass_on(root, [dice.choice(AGENTS)], root["reads"] - 500, False) if root else []
        if not tops:
            return
        top, share = tops[0], (root["reads"] - size) // 5
        busy, unread = load.pass_on(top, [holder(), holder()], share, False), []
        with self.blow_later(dice, nodes, dice.uniform(0, 0.02), 0.3) as start:
            dice.random() < 0.25 and start()
            load.pass_on(top, [], 1, False, size // 2)
            for middle in load.pass_on(top, [dice.choice(AGENTS)], HUGE, True):
                made = load.pass_on(middle, [holder() for _ in range(6)], HUGE, True, size // 2)
                busy, unread = busy + made[::2], made[1::2]
        unread += load.pass_on(top, [holder()], share, False)
        peers, moment = (
            dice.sample(PEERS[1:], dice.choice([0, 0, 2])),
            dice.choice(["acknowledged"] * 3 + ["sent", "never"]),
        )
        for cap in busy:
            load.read(cap, (dice.choice(["library", "direct"]), 400, 16, 8), 2, "racer")
        time.sleep(0.5)
        moment = "sent" if op != "revoke" and moment == "acknowledged" else moment
        delay = dice.uniform(0, 0.01 + self.w.sync_ms / 200) if moment == "sent" else 0
        with (
            self.apart(peers, GRANTORS),
            self.blow_later(dice, nodes, delay, dice.uniform(0.2, 1.2)) as start,
        ):
            moment == "sent" and start()
            by = dice.choice(["admin", root["holder"]]) if op == "revoke" else "admin"
            answer = self.w.call(
                by,
                op,
                **{"name": CROWD} if op == "revoke_holder" else {"cap": top["id"]},
                large=size,
            )
            moment == "acknowledged" and start()
            for cap in unread + busy:
                load.read(cap, ("direct", 1000, 32, 4), 1, "racer")
            for cap in unread:
                self.w.ask("admin", "top_up", cap=cap["id"], reads=5)
            # The units that the sweep frees are waited for, not refused.
            if op == "revoke" and answer["outcome"] == "ok":
                self.w.ask(
                    root["holder"],
                    "delegate",
                    cap=root["id"],
                    to=[CROWD],
                    reads=size // 2,
                    pooled=False,
                    leaves=1,
                    scope=None,
                    freed_by=by,
                )
                self.w.ask("admin", "fence", cap=top["id"], ms=3000)
            for _ in range(40):
                for cap in [top] + unread[-1:]:
                    self.w.ask("admin", "show", cap=cap["id"])
                time.sleep(0.01)
        self.living and root["living"] and self.living.question(unread)

    def strike_relay(self, dice):
        """One relay, or rarely both, dies, freezes, or loses the readers or the peers."""
        with self.take(dice.sample(RELAYS, dice.choice([1, 1, 1, 2]))) as nodes:
            how = dice.choice(["kill", "kill", "pause", "pause", "readers", "peers"])
            self.playing.name = f"relay_{how}"
            far = {"readers": AGENTS + VICTIMS, "peers": PEERS}.get(how)
            if nodes:
                with self.racing(dice, self.racers(dice)):
                    with (
                        self.apart(nodes, far, dice.choice(["both", "out", "back"]))
                        if far
                        else self.strike(nodes, how)
                    ):
                        self.hold(dice)

    def restart_relays(self, dice):
        """Both relays are down for 0.3 s. Notes when the peers stand by again."""
        with self.take(RELAYS) as nodes:
            if nodes:
                with self.down(nodes):
                    time.sleep(0.3)
                back = now()
                while now() - back < 7e6 and not all(
                    self.w.metric(peer, "peer_relays").result(60)["value"] for peer in PEERS
                ):
                    time.sleep(0.05)
                self.w.note("standing_by", began=back)
                time.sleep(max(0, 7 - (now() - back) / 1e6))

    # Peers.

    def crash_peer(self, dice):
        with (
            self.take(dice.sample(PEERS, dice.choice([1, 1, 1, 2, len(PEERS)]))) as nodes,
            self.down(nodes),
        ):
            dice.random() < 0.5 and self.hold(dice)
        time.sleep(0.3)

    def peer_bad_disk(self, dice):
        """A mirror or relay is killed, and comes back with an old copy of its home, or with only its key and its group."""
        with (
            self.take([dice.choice(PEERS[1:] + RELAYS * ("relays" in self.w.features))]) as nodes,
            self.down(nodes),
        ):
            for node in nodes:
                home, fresh = self.w.homes[node], self.w.data / f"home-{next(self.serial)}"
                if old := self.first_homes.get(home) if dice.random() < 0.6 else None:
                    subprocess.run(["cp", "-a", old, fresh], check=True)
                else:
                    fresh.mkdir(0o700)
                    for name in "device.key", "group.json":
                        shutil.copy(home / name, fresh)
                self.first_homes.setdefault(
                    home, home.rename(self.w.data / f"home-{next(self.serial)}")
                )
                fresh.rename(home)
                self.w.note("disk", node=node, state="peer_old" if old else "peer_empty")
        time.sleep(0.3)

    def outage(self, dice):
        """Every peer is down for 10 s. The reads that still wait when they are back should be served."""
        with self.take(PEERS) as nodes, self.down(nodes):
            time.sleep(10)

    def stop_peer(self, dice):
        with self.take(dice.sample(PEERS, 1)) as nodes:
            time.sleep(0.2)  # A process that has only just begun has no signal handler yet.
            with self.down(nodes, signal.SIGTERM):
                self.hold(dice)

    @contextlib.contextmanager
    def stopping(self, dice):
        """One or two peers that have just served small counts, which run out or are revoked meanwhile."""
        with self.take(dice.sample(PEERS, dice.choice([1, 1, 2]))) as nodes:
            with self.racing(dice, self.racers(dice, nodes), nodes):
                yield nodes

    def stop_among_racers(self, dice):
        with self.stopping(dice) as nodes, self.down(nodes, signal.SIGTERM):
            time.sleep(dice.uniform(0, 0.5))

    def stop_without_majority(self, dice):
        """The peers stop while they reach no grantor, and start before or after that ends."""
        with self.stopping(dice) as nodes, contextlib.ExitStack() as cut:
            cut.enter_context(self.apart(nodes, GRANTORS + PEERS))
            with self.down(nodes, signal.SIGTERM):
                dice.random() < 0.5 and cut.close()
            time.sleep(dice.uniform(0, 1))

    def stop_halfway(self, dice):
        """The peers are killed while they stop. A reader that does not hear them may draw that out."""
        with self.stopping(dice) as nodes, self.apart(nodes, dice.choice([[], AGENTS[:1]])):
            seconds = dice.choice([0.01, 0.1, 1.7]) * dice.random()

            def stop():
                for node in nodes:
                    self.w.notice_death(node)
                    self.w.procs[node].ended_by_us = True
                    self.w.procs[node].send_signal(signal.SIGTERM)
                time.sleep(seconds)
                for node in nodes:
                    self.w.end(node)

            with self.span("kill", stop, lambda: list(map(self.w.start, nodes)), nodes=nodes):
                pass

    def stop_twice_over(self, dice):
        """The totals that a stop without a majority left in a home come back after they were delivered."""
        with self.stopping(dice) as nodes:
            files = [self.w.homes[node] / FAREWELL for node in nodes]
            with self.apart(nodes, GRANTORS + PEERS), self.down(nodes, signal.SIGTERM):
                kept = {file: file.read_bytes() for file in files if file.exists()}
            time.sleep(dice.uniform(0.5, 2))
            with self.down(nodes):
                for file, totals in kept.items():
                    file.write_bytes(totals)
                    self.w.note("disk", state="old_farewell")

    def pause_peer(self, dice):
        with self.take(dice.sample(PEERS, dice.choice([1, 1, 2, 3]))) as nodes, self.paused(nodes):
            self.hold(dice)

    def sleepers(self, dice):
        """Two or three peers fall asleep, and every folder keeps a mirror that is awake."""
        with self.take(PEERS) as nodes:
            if nodes:
                with self.paused(dice.sample(PEERS[1:], dice.choice([2, 3]))):
                    time.sleep(5)
                time.sleep(1)

    def restart_cut_off(self, dice):
        with (
            self.take(dice.sample(PEERS, 1)) as nodes,
            self.cut([p for n in nodes for g in GRANTORS for p in [(n, g), (g, n)]]),
        ):
            with self.down(nodes):
                pass
            self.hold(dice)

    def rot(self, dice):
        """Flips bits in a mirror's copy for good. Only p1 and p3, so each folder keeps two good copies."""
        peer = dice.choice(["p1", "p3"])
        folder, file = dice.choice(MIRRORS[peer]), dice.randrange(len(SIZES))
        for path in (self.w.homes[peer] / "mirrors").glob(f"**/f{folder}/{file}"):
            with contextlib.suppress(OSError), open(path, "r+b") as copy:
                before, data = path.stat(), bytearray(content(self.seed, folder, file))
                for at in range(dice.randrange(500), len(data), 1500):
                    data[at] ^= 1
                self.w.note("rot", node=peer, folder=folder, file=file)
                copy.write(data)
                copy.flush()
                os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def destroy(self, dice, peer=None):
        with self.take([peer] if peer else ["p5"] if dice.random() < 0.4 else []) as nodes:
            for node in nodes:
                began = now()
                self.w.end(node)
                dead = now()
                self.destroyed.add(node)
                for _ in range(12):
                    if self.w.call("admin", "remove", name=node, destroyed=True)["outcome"] == "ok":
                        break
                self.w.note(
                    "fault",
                    kind="kill",
                    nodes=[node],
                    times=[began, dead, now(), now()],
                    destroyed=True,
                    cause="destroy",
                )

    def work(self, number, profile, until):
        dice = random.Random(f"{self.seed}/nemesis/{number}")
        while PROFILES[profile] and time.monotonic() < until:
            self.playing.name = dice.choice(PROFILES[profile])
            began = now()
            getattr(self, self.playing.name)(dice)
            self.w.note("played", name=self.playing.name, began=began)
            time.sleep(dice.uniform(0.05, 1))
