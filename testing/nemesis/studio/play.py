"""play.py COUNTDOWN RECORDER OUT SEED SECONDS [PROFILE]: one run of deliveries, teams and links under the faults of nemesis.py."""

import contextlib
import ctypes
import os
import random
import shutil
import subprocess
import sys
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent.parent))

import driver
from desk import COPIES, PORTAL, RECEIVERS, TILES, Desk, mark, tile
from living import Living
from nemesis import BLOWS, NEEDS, PROFILES, Nemesis
from work import Work, tree_of
from workload import Workload
from world import AGENTS, GRANTORS, HUGE, IP, World, now

OWN = ["strike_receiver"] * 3 + ["receiver_with_leader", "strike_portal", "strike_portal"]
PROFILES |= {
    "studio": OWN,
    "receiver-disks": ["old_folder", "old_folder", "strike_receiver", "crash_grantor"],
}


class Studio(World):
    slow_disks = [*GRANTORS, *RECEIVERS.values()]

    def start(self, name):
        if name != PORTAL:
            return super().start(name)
        with open(self.out / "portal.log", "a") as log:
            args = (
                "--home",
                self.homes[name],
                "--dial-from",
                IP[name],
                "portal",
                "--listen",
                "127.0.0.1:8080",
            )
            self.procs[name] = self.spawn(name, self.binary, *args, stdout=log, stderr=log)
        self.procs[name].ended_by_us = False


class Faults(Nemesis):
    storming = False

    def strike_receiver(self, dice):
        with self.take([RECEIVERS[dice.choice(self.work_.parts)]]) as nodes:
            how = dice.choice(BLOWS + ["kill", "writers", "mirrors"])
            far = {"writers": AGENTS, "mirrors": COPIES}.get(how)
            with (
                self.apart(nodes, far, dice.choice(["both", "out", "back"]))
                if far
                else self.strike(nodes, how)
            ):
                dice.random() < 0.6 and self.hold(dice)
        time.sleep(0.5)

    def receiver_with_leader(self, dice):
        with (
            self.take([self.leader, RECEIVERS[dice.choice(self.work_.parts)]]) as nodes,
            contextlib.ExitStack() as faults,
        ):
            for node in nodes:
                faults.enter_context(self.strike([node], dice.choice(BLOWS)))
                time.sleep(dice.uniform(0, 0.2))
            time.sleep(dice.uniform(0, 1.5))

    def strike_portal(self, dice):
        if self.at_portal.acquire(blocking=False):
            how = dice.choice(["kill", "kill", "pause", "cut"])
            with self.strike([PORTAL], how):
                dice.random() < 0.5 and self.hold(dice)
            self.at_portal.release()

    def resume_receiving(self, part):
        """What the manual tells the owner of a receiver that has lost some of its state."""
        self.work_.d.insist("resume", RECEIVERS[part], *self.work_.sharing(part))
        self.work_.d.insist(
            "resume",
            RECEIVERS[part],
            "receive",
            "out",
            "--path",
            part,
            "--folder",
            self.work_.folder(part).parent,
        )

    def peer_bad_disk(self, dice):
        """Spares the receivers, whose disks `old_folder` takes."""
        with self.take(list(RECEIVERS.values())) as nodes:
            len(nodes) == len(RECEIVERS) and super().peer_bad_disk(dice)

    def old_folder(self, dice):
        """A receiver comes back with its home from a backup, with only its key, or with home and folder from a backup."""
        part = dice.choice(self.work_.parts)
        with self.take([RECEIVERS[part]]) as nodes, self.work_.hold_folder(RECEIVERS[part]):
            for node in nodes:
                home, folder, how = (
                    self.w.homes[node],
                    self.work_.folder(part).parent,
                    dice.choice(["old_home", "empty_home", "old_both"]),
                )
                with self.down(nodes):
                    earlier, self.backups[node] = (
                        self.backups.get(node),
                        (now(), self.w.data / f"backup-{next(self.serial)}"),
                    )
                    self.backups[node][1].mkdir()
                    subprocess.run(["cp", "-a", home, folder, self.backups[node][1]], check=True)
                    for place in [home, folder][: 1 + (how == "old_both")] if earlier else []:
                        place.rename(self.w.data / f"lost-{next(self.serial)}")
                        subprocess.run(["cp", "-a", earlier[1] / place.name, place], check=True)
                    for path in list(home.iterdir()) if earlier and how == "empty_home" else []:
                        path.name in ("device.key", "group.json") or (
                            shutil.rmtree(path) if path.is_dir() else path.unlink()
                        )
                    earlier and self.w.note(
                        "disk", node=node, state=f"receiver_{how}", since=earlier[0]
                    )
                earlier and self.resume_receiving(part)
        time.sleep(1)

    def deafen(self, dice, peers):
        """In a storm, half of all revocations find their peers cut off from the grantors, at times together with one follower."""
        self.playing.name = "deafen"
        behind = [dice.choice([g for g in list(self.members) if g != self.leader])] * (
            dice.random() < 0.5
        )
        rest = [g for g in GRANTORS if g not in behind]
        return (
            self.apart(peers + behind, rest)
            if self.storming and dice.random() < 0.5
            else contextlib.nullcontext()
        )


def furnish(w, d, work):
    d.ips.update({agent: IP[agent] for agent in AGENTS})
    (w.data / "tiles/t").mkdir(parents=True)
    for name, data in map(tile, range(TILES)):
        (w.data / "tiles" / name).write_bytes(data)
    d.must("admin", "share", w.data / "tiles", "--name", "tiles")
    for peer in work.tile_peers[1:]:
        d.must("admin", "mirror", "add", "tiles", "--to", peer)
    for part in work.parts:
        work.folder(f"{part}/own").mkdir(parents=True)
        work.folder(f"{part}/own/first").write_bytes(part.encode())
        d.note(
            "share",
            of="first",
            by=RECEIVERS[part],
            sent=now(),
            code=0,
            args=[],
            files={f"{part}/own/first": mark(part.encode())},
        )
        d.must(RECEIVERS[part], *work.sharing(part))
        for owner in ["admin", RECEIVERS["b"]] * (part == "a"):
            d.must(RECEIVERS[part], "owners", "out", "--add", owner)
        d.must(RECEIVERS[part], "receive", "out", "--path", part)
    for peer in COPIES:
        d.must("admin", "mirror", "add", "out", "--to", peer)
    work.looker = d.must("admin", "grant", "out", "--to", "admin", "--follow", "--reads", HUGE)[0][
        "id"
    ]
    d.must("admin", "team", "add", "farm")
    invitation = d.must("admin", "invite", "--team", "farm", "--uses", 3)["invitation"]
    work.farm = [work.enlist(random.Random(n), "farm", invitation)[0] for n in range(3)]
    w.start(PORTAL)
    for part in work.parts if "watch" in w.features else []:
        with open(w.out / "watch.log", "a") as log:
            w.procs[f"watch-{part}"] = watch = d.spawn(
                RECEIVERS[part], *work.sharing(part), "--watch", stdout=log, stderr=log
            )
        watch.ended_by_us = False


def take_stock(w, d, work):
    """With every fault healed: the share, the receivers' folders, and the group's books."""
    time.sleep(4)
    d.insist("get", "admin", "get", work.looker, w.data / "final", tries=2)
    d.note("share_at_end", files=tree_of(w.data / "final"))
    for part in work.parts:
        d.note("folder_at_end", part=part, files=tree_of(work.folder(part).parent))
    d.insist("audit", "admin", "audit")
    d.file.close()


def run(w, seed, seconds, profile):
    dice = random.Random(seed)
    size, hands, profile = (
        dice.choice([3, 3, 5]),
        int(os.environ.get("HANDS", dice.choice([1, 2, 3]))),
        profile or "all",
    )
    w.features = {NEEDS[name] for name in PROFILES[profile] if name in NEEDS} | set(
        filter(None, os.environ.get("WITH", "").split(","))
    )
    if profile not in ("studio", "receiver-disks"):
        PROFILES[profile] = PROFILES[profile] * 12 + OWN * len(
            PROFILES[profile]
        )  # A third are aimed at receivers and the portal.
    members, peers = driver.set_up(w, seed, size)
    # The portal and the gateways listen on the clients' loopback. Threads that start from here on are in that namespace.
    with open(f"/run/netns/{w.ns('admin')}") as namespace:
        if ctypes.CDLL(None).setns(namespace.fileno(), 0):
            raise RuntimeError("could not enter the clients' namespace")
    load, d, pool, seen = (
        Workload(w, seed, peers),
        Desk(w),
        ThreadPoolExecutor(24),
        threading.Event(),
    )
    living = Living(w, load, seed)
    faults = Faults(w, load, living, seed, members)
    faults.work_ = work = Work(d, seed, faults.deafen)
    faults.at_portal, faults.backups = threading.Lock(), {}
    work.parts, work.tile_peers = (
        "ab"[: int(os.environ.get("RECEIVERS", dice.choice([1, 2])))],
        ["p0", "p3", "p7"],
    )
    work.hold_folder = defaultdict(threading.Lock).__getitem__
    furnish(w, d, work)
    w.note(
        "setup",
        seed=seed,
        profile=profile,
        hands=hands,
        members=list(members),
        wall=time.time(),
        receivers=len(work.parts),
        bug=w.bug,
        features=sorted(w.features),
        peers={endpoint[:8]: name for name, endpoint in peers.items()},
    )
    try:
        for node in members:
            with faults.paused([node]):
                faults.keep_copy(node)
        time.sleep(0.5)
        observer = pool.submit(faults.observe, seen)
        w.note("phase", name="storm")
        kinds = ["job"] * 4 + ["flood", "owner", "team", "team", "link", "link", "review"]
        workers = [pool.submit(work.repeat, kind, n) for n, kind in enumerate(kinds)]
        workers += [
            pool.submit(living.keep_publishing),
            pool.submit(living.keep_pruning),
            pool.submit(faults.measure),
        ]
        end, storm = time.monotonic() + seconds, 0
        time.sleep(5)
        while time.monotonic() < end - 3:
            until, storm, faults.storming = (
                min(end - 2, time.monotonic() + dice.uniform(6, 14)),
                storm + 1,
                bool(PROFILES[profile]),
            )
            for hand in [
                pool.submit(faults.work, f"{storm}/{n}", profile, until) for n in range(hands)
            ]:
                hand.result()
            faults.storming = False
            time.sleep(5)
        faults.lay_ghosts()
        d.over.set(), load.over.set()
        for worker in workers:
            worker.result()
        w.note("phase", name="stop", load=os.getloadavg()[0])
        load.stop_readers()
        for name in list(w.skew):
            w.set_clock(name, 0)
        take_stock(w, d, work)
    finally:
        d.over.set(), load.over.set(), seen.set()
    observer.result()
    for name in list(w.procs):
        w.notice_death(name)
    w.note("phase", name="end")
    w.recorder.stdin.close()
    w.recorder.wait(20)


if __name__ == "__main__":
    driver.World, driver.run = Studio, run
    driver.main(*sys.argv[1:])
