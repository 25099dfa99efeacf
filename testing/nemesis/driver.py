"""driver.py COUNTDOWN RECORDER OUT SEED SECONDS [PROFILE]: one run, which leaves its record in OUT."""

import os
import random
import shutil
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from living import Living
from nemesis import DRAWN, NEEDS, ON_CREDIT, PROFILES, Nemesis
from workload import Workload
from world import CLIENTS, FOLDERS, GRANTORS, IP, MIRRORS, RELAYS, SIZES, World, content, device

DRAINED_UP_TO = 30_000


def set_up(w, seed, size):
    w.build_network()
    w.founder = w.cli("admin", "id").split()[0]
    members = {name: w.endpoint(name) for name in GRANTORS[:size]}
    for name in members:
        w.start(name)
    time.sleep(0.4)
    w.cli("admin", "grantor", "init", *members.values())
    for name in [*MIRRORS, *CLIENTS]:
        if device(name) != "admin":
            w.cli(name, "join", text=w.cli("admin", "invite", name))
    relays = RELAYS * ("relays" in w.features)
    for name in relays:
        w.cli(name, "join", text=w.cli("admin", "invite", name, "--relay"))
        w.start(name)
    time.sleep(0.4 * len(relays))
    for folder in FOLDERS:
        (w.data / f"share/f{folder}").mkdir(parents=True)
        for file in range(len(SIZES)):
            (w.data / f"share/f{folder}/{file}").write_bytes(content(seed, folder, file))
    for name in MIRRORS:
        w.start(name)
    w.cli("admin", "share", w.data / "share", "--name", "s")
    time.sleep(0.5)
    for name in list(MIRRORS)[1:]:
        w.cli("admin", *w.appointment("s", name))
    w.start_recorder()
    open_clients(w)
    return members, {name: " ".join(map(w.endpoint, [name, *relays])) for name in MIRRORS}


def open_clients(w):
    for name in CLIENTS:
        w.call(name, "open", home=str(w.homes[name]), ip=IP[name])


def snapshot(w, label):
    """Every tree, the audit trail and the devices. Roots come from the audit, as some grants went unanswered."""
    audit = w.call("admin", "audit", label=label)
    rows = audit["value"] if audit["outcome"] == "ok" else []
    roots = [
        r["cap"]
        for r in rows
        if r["action"] in ("granted", "renewed", "granted_fetches") and r["parent"] is None
    ]
    trees = [
        f.result(60) for f in [w.ask("admin", "tree", cap=root, label=label) for root in roots]
    ]
    w.call("admin", "devices", label=label)
    return [view for tree in trees if tree["outcome"] == "ok" for view in tree["value"]]


def quiesce(w, label, limit=14):
    """Waits for idle lines and seats to give their units back, which takes 10 s at most."""
    end = time.monotonic() + limit
    while time.monotonic() < end:
        # Not by `devices`, whose figures leave out the units of a voucher that never arrived.
        if not any(
            view["subtree_outstanding"] and not view["terms"]["for_mirror"]
            for view in snapshot(w, None)
        ):
            break
        time.sleep(1)
    return snapshot(w, label)


def wind_down(w, load, pool):
    w.note("phase", name="drain")
    for name in list(w.skew):
        w.set_clock(name, 0)
    views = snapshot(w, "healed")
    mine = [(view, load.caps[view["id"]]) for view in views if view["id"] in load.caps]
    # Can the whole remainder be spent? Large counts are left alone, for want of time.
    small, budget = set(), 120_000
    for view, _ in mine:
        if (
            view["state"] != "revoked"
            and view["holder"] != "admin"
            and view["units"]["free"] <= min(budget, DRAINED_UP_TO)
        ):
            small.add(view["id"])
            budget -= view["units"]["free"]
    ends = [
        load.read(cap, ("drain", 0, 24, 12), 30, role="drain")
        for view, cap in mine
        if view["id"] in small
    ]
    ends += [
        load.read(cap, ("sweep", 0, 1, 1), 25, role="ghost")
        for view, cap in mine
        if view["state"] == "revoked"
    ]
    for end in ends:
        end.result(60)
    views = quiesce(w, "drained")
    w.note("phase", name="revoke")
    roots = [view["id"] for view in views if view["parent"] is None and view["id"] in load.caps]
    list(
        pool.map(lambda root: w.cli("admin", "--json", "revoke", root, "--wait", must=False), roots)
    )
    snapshot(w, "final")


def restore(w, load, nemesis, dice):
    """Takes a backup, revokes one of two new capabilities, loses the group and restores that backup, or the last from the storm."""
    w.note("phase", name="restore")
    caps = [load.grant(holder, 10_000) for holder in ("a0", "a1")]
    if None in caps:
        return
    for cap in caps:
        load.read(cap, ("library", 200, 4, 2), 0.3, role="restore").result(30)
    node, source, backup = (
        dice.choice(list(nemesis.members)),
        dice.choice(["folder", "file", "storm"]),
        w.data / "backup",
    )
    if source == "folder":
        with nemesis.down([node], signal.SIGTERM):
            backup = nemesis.keep_copy(node)
    elif source == "file" or not backup.exists():
        w.cli("admin", "--json", "grantor", "backup", backup, must=False)
    load.revoke(caps[0])
    for name in nemesis.members:
        w.end(name)
    for name in GRANTORS[:3]:
        w.homes[name] = w.data / f"{name}-restored"
    members = [w.endpoint(name) for name in GRANTORS[:3]]
    for name in GRANTORS[:3]:
        w.start(name)
    time.sleep(0.4)
    code = w.cli("admin", "grantor", "restore", backup, *members, "--trust-all", must=False)["code"]
    peers = [name for name in MIRRORS if name not in nemesis.destroyed]
    relays = RELAYS * ("relays" in w.features)
    for name in peers + CLIENTS + relays:
        if device(name) != "admin":
            shutil.copy(w.homes["admin"] / "group.json", w.homes[name])
    with nemesis.down(relays + peers):
        pass
    open_clients(w)
    time.sleep(1)
    caps += load.steady + dice.sample(list(load.caps.values()), 20)
    row = w.note("restored", code=code, source=source, old=[cap["id"] for cap in caps])
    w.call("admin", "audit", label="restored"), w.call("admin", "devices", label="restored")
    # As the manual says to. The backup may be older than a mirror's removal.
    without = [word for name in sorted(nemesis.destroyed) for word in ("--without", name)]
    w.cli("admin", "share", w.data / "share", "--name", "s", *without, must=False)
    fresh = load.grant("a2", 100)
    ends = [load.read(cap, ("sweep", 0, 1, 1), 10, role="ghost") for cap in caps]
    ends += [load.read(fresh, ("drain", 0, 4, 3), 10, role="restore")] if fresh else []
    for end in ends:
        end.result(60)
    w.note("fresh", cap=fresh and fresh["id"], since=row["t"])


def run(w, seed, seconds, profile):
    dice = random.Random(seed)
    size, hands, drawn = dice.choice([3, 3, 5]), dice.choice([1, 2, 3, 4]), dice.choice(DRAWN)
    profile = profile or drawn
    size = 3 if profile == "vouch" else size
    hands = int(os.environ.get("HANDS", hands))
    w.liar = "p3" if profile == "liar" else None
    w.features = {NEEDS[name] for name in PROFILES[profile] if name in NEEDS} | set(
        filter(None, os.environ.get("WITH", "").split(","))
    )
    members, peers = set_up(w, seed, size)
    w.vouch = profile == "vouch"
    w.note(
        "setup",
        seed=seed,
        profile=profile,
        hands=hands,
        members=list(members),
        wall=time.time(),
        liar=w.liar,
        bug=w.bug,
        sync_ms=w.sync_ms,
        features=sorted(w.features),
        slice=w.slice,
        peers={endpoint[:8]: name for name, endpoint in peers.items()},
    )
    load, pool, seen = Workload(w, seed, peers), ThreadPoolExecutor(24), threading.Event()
    living = Living(w, load, seed) if "followers" in w.features else None
    nemesis = Nemesis(w, load, living, seed, members)
    try:
        for node in members:
            with nemesis.paused([node]):
                nemesis.keep_copy(node)
        time.sleep(0.5)
        load.start_steady(seconds + 120)
        if set(PROFILES[profile]) & set(ON_CREDIT):
            load.start_bystander(seconds + 120)
        observer = pool.submit(nemesis.observe, seen)
        workers = [pool.submit(load.work, n) for n in range(4)] + [
            pool.submit(load.watch),
            pool.submit(load.watch_queries),
        ]
        workers += [pool.submit(load.fill_log)] if os.environ.get("BALLAST") else []
        workers += [
            pool.submit(load.back_up),
            pool.submit(load.leave_resting),
            pool.submit(nemesis.measure),
        ]
        workers += [pool.submit(load.earn_reserves, n) for n in range(3)]
        if living:
            living.start_steady(seconds + 120)
            workers += [
                pool.submit(living.keep_publishing),
                pool.submit(living.keep_pruning),
                *(pool.submit(living.work, n) for n in range(2)),
            ]
        w.note("phase", name="storm")
        end, storm = time.monotonic() + seconds, 0
        time.sleep(3)
        while time.monotonic() < end - 3:
            until, storm = min(end - 2, time.monotonic() + dice.uniform(6, 14)), storm + 1
            for hand in [
                pool.submit(nemesis.work, f"{storm}/{n}", profile, until) for n in range(hands)
            ]:
                hand.result()
            time.sleep(4)
        time.sleep(3)
        w.note(
            "phase",
            name="stop",
            load=os.getloadavg()[0],
            cores=os.cpu_count(),
            snapshots=[str(p.relative_to(w.data)) for p in w.data.glob("g*/grantor/snapshot-*")],
        )
        nemesis.lay_ghosts()
        w.liar and nemesis.destroy(
            dice, w.liar
        )  # The documented remedy, after which nothing may be stuck.
        load.over.set()
        for worker in workers:
            worker.result()
        load.stop_readers()
        wind_down(w, load, pool)
        seen.set()
        observer.result()
        restore(w, load, nemesis, dice)
    finally:
        load.over.set()
        seen.set()
    for name in list(w.procs):
        w.notice_death(name)
    w.note("phase", name="end")
    w.recorder.stdin.close()
    w.recorder.wait(20)


def main(binary, recorder, out, seed, seconds, profile=None):
    out = Path(out).resolve()
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir(parents=True)
    world = World(binary, recorder, out)
    for number in (signal.SIGTERM, signal.SIGALRM):
        signal.signal(number, lambda *_: sys.exit("the run was stopped, or overran"))
    signal.alarm(int(seconds) + 180)
    try:
        run(world, int(seed), int(seconds), profile)
    finally:
        world.close()
        shutil.rmtree(world.data, ignore_errors=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
