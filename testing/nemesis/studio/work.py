"""What a studio does: jobs that deliver, teams that come and go, and links that are viewed."""

import functools
import json
import math
import os
import random
import re
import shutil
import threading
import time
from pathlib import Path

from blake3 import blake3
from desk import COPIES, MIB, PORTAL, RECEIVERS, TILES, Browser, mark, tile
from world import AGENTS, FOLDERS, HUGE, LIVING, LIVING_SIZES, SIZES

NAMES = [tile(n)[0] for n in range(TILES)]
FLOOD = 400


@functools.cache
def mark_of(path: Path, stamp: tuple[int, int]) -> list[int]:
    return mark(path.read_bytes())


def tree_of(top: Path) -> dict[str, list[int]]:
    """The files of the parts, with hidden ones. Each is read again only once it has changed."""
    files = {path: path.stat() for path in top.glob("[ab]/**/*") if path.is_file()}
    return {
        str(path.relative_to(top)): mark_of(path, (it.st_ino, it.st_ctime_ns))
        for path, it in files.items()
    }


def beside(target, *args):
    thread = threading.Thread(target=target, args=args, daemon=True)
    thread.start()
    return thread


class Work:
    def __init__(self, desk, seed, ambush):
        """`ambush` gives a fault that keeps some peers from hearing of a revocation, or none."""
        self.d, self.w, self.seed, self.ambush = desk, desk.w, seed, ambush
        self.reviewed: dict[str, list[int]] = {}

    def repeat(self, what, number):
        dice = random.Random(f"{self.seed}/{what}/{number}")
        while not self.d.over.wait(dice.uniform(0.02, 0.2)):
            getattr(self, what)(dice, f"{what}{next(self.d.serial)}")

    def end(self, dice, peers, by, *args, wait=True, **fields):
        """Ends some access. `covers` names the leaves, and `of` the job, team or link."""
        with self.ambush(dice, peers):
            wait = ["--wait", "--timeout", 1] * (wait and dice.random() < 0.3)
            row = self.d.run("end", by, *args, *wait, **fields)
            time.sleep(0.15)
        return self.d.insist("end", by, *args, **fields) if row["code"] == 6 else row

    def enlist(self, dice, team, invitation):
        """Joins a new device, and returns its name here. The group's is in the row."""
        name = f"m{next(self.d.serial)}"
        self.d.homes[name], self.d.ips[name] = self.w.data / name, self.d.ips[dice.choice(AGENTS)]
        row = self.d.insist("join", name, "join", text=invitation, of=team)
        return (name, row["value"]["name"]) if row["code"] == 0 else None

    # Deliveries.

    def folder(self, path):
        return self.w.data / f"out-{RECEIVERS[path[0]]}" / path

    def write_grant(self, dice, job, path, count):
        """Returns the id to revoke, the id to put under, and the devices that may."""
        writers, shape = [dice.choice(AGENTS)], dice.choice(["plain", "plain", "delegated", "team"])
        to = "team:farm" if shape == "team" else writers[0]
        row = self.d.run(
            "grant",
            "admin",
            "grant",
            "out",
            "--to",
            to,
            "--path",
            path,
            "--writes",
            count,
            of=job,
            count=count,
        )
        if row["code"]:
            return None, None, []
        top = row["value"][0]["id"]
        if shape == "delegated":
            by, writers = writers[0], [dice.choice(AGENTS)]
            row = self.d.run(
                "delegate",
                by,
                "delegate",
                top,
                "--to",
                writers[0],
                "--writes",
                count,
                *["--pooled"] * dice.randrange(2),
                of=job,
            )
            return (top, row["value"][0]["id"], writers) if row["code"] == 0 else (top, top, [by])
        return top, top, self.farm if shape == "team" else writers

    def job(self, dice, job):
        """Renders a few takes of the same frames. A put may be killed, and is repeated or overtaken by the next take."""
        path, local = f"{dice.choice(self.parts)}/{job}", self.w.data / job
        top, cap, writers = self.write_grant(
            dice, job, path, dice.choice([dice.randint(4, 25), HUGE, HUGE])
        )
        for _ in range(dice.randint(1, 4) if top else 0):
            shutil.rmtree(local, ignore_errors=True)
            sizes = [0, 900, 900, 40_000, 40_000, 200_000, MIB, 2 * MIB + 77]
            files = {
                name: dice.randbytes(dice.choice(sizes))
                for name in dice.sample(["f1", "f2", "f3", "sub/f4", "sub/f5"], dice.randint(1, 4))
            }
            for name, data in files.items():
                (local / name).parent.mkdir(parents=True, exist_ok=True)
                (local / name).write_bytes(data)
            marks, wait = (
                {f"{path}/{name}": mark(data) for name, data in files.items()},
                ["--wait"] * (dice.random() < 0.25),
            )
            for _ in range(4):
                kill_after = dice.uniform(0.01, 0.15) if dice.random() < 0.2 else None
                row = self.d.run(
                    "put",
                    dice.choice(writers),
                    "put",
                    cap,
                    local,
                    "--path",
                    path,
                    *wait,
                    kill_after=kill_after,
                    of=job,
                    files=marks,
                )
                if row["code"] == 5 and dice.random() < 0.6:
                    self.d.run("top_up", "admin", "top-up", top, "--writes", 12, of=job, count=12)
                elif row["code"] not in (6, -9) or dice.random() < 0.4:
                    break
            if row["code"] == 0:
                wait and self.inspect_mirrors(job, row, files)
                name = dice.choice(list(marks))
                self.d.run("look", "admin", "cat", self.looker, name, of=job, path=name)
        if top and dice.random() < 0.8:
            self.d.insist("end", "admin", "revoke", top, of=job, covers=["writer"])
        shutil.rmtree(local, ignore_errors=True)

    def inspect_mirrors(self, job, put, files):
        """A mirror keeps each file under its hash."""
        wanted = {blake3(data).hexdigest() for data in files.values() if data}
        for peer in COPIES:
            kept = {
                name[-60:]
                for _, _, names in os.walk(self.w.homes[peer] / "mirrors/out")
                for name in names
            }
            self.d.note(
                "mirrored",
                of=job,
                peer=peer,
                sent=put["sent"],
                lacks=[it for it in wanted if it[-60:] not in kept],
            )

    def arrived(self, job: str, path: str) -> set[str]:
        """The files of a flood that its receiver has, staged or named."""
        folders = [it for it in (self.folder(path).parent, self.folder(path)) if it.is_dir()]
        try:
            names = "/".join(name for folder in folders for name in os.listdir(folder))
        except FileNotFoundError:  # The folder is going back to a backup.
            return set()
        return set(re.findall(rf"{job}_\d+", names))

    def flood(self, dice, job):
        """Puts hundreds of empty files, at a unit each, until the count is used up or is revoked. The receiver's folder shows what landed when."""
        path, count = (
            f"{dice.choice(self.parts)}/{job}",
            dice.choice([dice.randint(70, 300), HUGE, HUGE]),
        )
        top, cap, writers = self.write_grant(dice, job, path, count)
        if top:
            local, seen = self.w.data / job, set()
            local.mkdir()
            for number in range(FLOOD):
                (local / f"{job}_{number}").touch()
            files = {f"{path}/{name}": mark(b"") for name in os.listdir(local)}
            put = beside(
                lambda: self.d.run(
                    "put", writers[0], "put", cap, local, "--path", path, of=job, files=files
                )
            )

            def follow(enough: float) -> int:
                """Watches until so many files have arrived, or the put has ended."""
                while True:
                    is_last = not put.is_alive()
                    seen.update(self.arrived(job, path))
                    if is_last or len(seen) >= enough:
                        return len(seen)
                    time.sleep(0.005)

            # Once all are staged, the revocation races with the commit.
            enough = dice.choice([dice.randint(1, 200), dice.randint(1, 200), FLOOD])
            if count == HUGE:
                follow(enough)
                with self.ambush(dice, [RECEIVERS[path[0]]]):
                    end = self.d.run(
                        "end",
                        "admin",
                        "revoke",
                        top,
                        *["--wait", "--timeout", 1] * (dice.random() < 0.3),
                        of=job,
                        covers=["writer"],
                    )
                    before, name = follow(0), next(iter(files))
                    watch = beside(follow, math.inf)
                    time.sleep(0.2)
                if end["code"] == 0:
                    self.d.run("after_end", "admin", "cat", self.looker, name, of=job, path=name)
                watch.join()
                self.d.note("names", of=job, path=path, count=before, at_end=len(seen))
            put.join()
            shutil.rmtree(local)
        self.d.over.wait(1.5)

    def review(self, dice: random.Random, name: str) -> None:
        """Brings a copy up to the newest version, and notes what has changed in it."""
        copy = self.w.data / "review"
        if self.d.run("review", "admin", "get", self.looker, copy, "--delete")["code"] == 0:
            before, self.reviewed = self.reviewed, tree_of(copy)
            paths = before.keys() | self.reviewed.keys()
            changed = [it for it in paths if before.get(it) != self.reviewed.get(it)]
            if changed:
                self.d.note("version", files={it: self.reviewed.get(it) for it in changed})

    def owner(self, dice, name):
        """A receiver's owner shares work of its own from the same folder, and prunes."""
        part = dice.choice(self.parts)
        with self.hold_folder(RECEIVERS[part]):
            data, path = dice.randbytes(3000), f"{part}/own/{name}"
            (self.w.data / name).write_bytes(data)
            (self.w.data / name).rename(self.folder(path))
            self.d.run(
                "share", RECEIVERS[part], *self.sharing(part), of=name, files={path: mark(data)}
            )
            if dice.random() < 0.4:
                self.d.run(
                    "prune",
                    RECEIVERS[part],
                    "prune",
                    "out",
                    "--keep",
                    dice.choice([1, 2]),
                    kill_after=4,
                )
        self.d.over.wait(dice.uniform(0.3, 1.5))

    def sharing(self, part):
        return [
            "share",
            self.folder(part).parent,
            "--name",
            "out",
            *["--path", part] * (len(self.parts) > 1),
        ]

    # Teams.

    def read_tiles(self, team, member, leaf, cap, stop, seed):
        """Reads through a gateway. No file is asked for twice, so each reply has cost a unit."""
        dice = random.Random(seed)
        numbers, gap = dice.sample(range(TILES), TILES), dice.choice([0.004, 0.01, 0.03])
        while not stop.is_set():
            with open(self.w.out / "gateways.log", "a") as log:
                gateway = self.d.spawn(member, "gateway", cap, "--disk-cache", 0, stderr=log)
            if line := gateway.stdout.readline():
                browser = Browser(json.loads(line)["url"])
                while numbers and not stop.wait(gap) and gateway.poll() is None:
                    row, body = browser.get(NAMES[number := numbers.pop()])
                    self.d.note(
                        "tile",
                        of=team,
                        leaf=leaf,
                        number=number,
                        got=mark(body),
                        **row,
                        **{"err": body.decode(errors="replace")} if row["status"] != 200 else {},
                    )
                    row["status"] == 200 or stop.wait(0.05)
            gateway.kill()
            gateway.communicate()
            stop.wait(0.3 if numbers else 60)

    def team(self, dice, team):
        """Members share a count. One after another loses its access, in one of six ways, and then all do."""
        d, count, stop = self.d, dice.choice([dice.randint(150, 900), HUGE]), threading.Event()
        d.insist("team", "admin", "team", "add", team, of=team)
        invited = d.run("invite", "admin", "invite", "--team", team, "--uses", 5, of=team, count=5)
        grant = d.run(
            "grant",
            "admin",
            "grant",
            "tiles",
            "--to",
            f"team:{team}",
            "--reads",
            count,
            of=team,
            count=count,
        )
        if invited["code"] or grant["code"]:
            return
        invitation, cap, joined = invited["value"]["invitation"], grant["value"][0]["id"], []
        for thread in [
            beside(lambda: joined.append(self.enlist(dice, team, invitation)))
            for _ in range(dice.choice([4, 4, 7]))
        ]:
            thread.join()
        members = dict(filter(None, joined))
        # The last has drawn no leaf when its access ends. A leaf "x>y" is one that x has delegated to y.
        leaves = {member: (member, cap) for member in members}
        readers = [
            beside(self.read_tiles, team, member, member, cap, stop, dice.random())
            for member in list(members)[:3]
        ]
        if len(members) > 1 and dice.random() < 0.5:
            giver, taker = dice.sample(list(members)[:3], 2)
            row = d.run(
                "delegate",
                giver,
                "delegate",
                cap,
                "--to",
                members[taker],
                "--reads",
                min(count // 2, 10**6),
                "--pooled",
                "--leaves",
                1,
                of=team,
            )
            if row["code"] == 0:
                leaves[f"{giver}>{taker}"] = taker, row["value"][0]["id"]
                readers.append(
                    beside(
                        self.read_tiles,
                        team,
                        taker,
                        f"{giver}>{taker}",
                        row["value"][0]["id"],
                        stop,
                        dice.random(),
                    )
                )

        def probe(covered):
            for leaf in covered:
                d.run(
                    "cat",
                    leaves[leaf][0],
                    "cat",
                    leaves[leaf][1],
                    NAMES[number := dice.randrange(TILES)],
                    of=team,
                    leaf=leaf,
                    number=number,
                )

        def drawn_by(name):
            return [
                it["id"]
                for it in d.run("tree", "admin", "tree", cap, of=team)["value"] or []
                if it["drawn"] and it["holder"] == name and it["state"] != "revoked"
            ]

        for member in dice.sample(list(members), min(len(members), dice.randint(1, 3))):
            time.sleep(dice.uniform(0.3, 1.5))
            if drawn := dice.random() < 0.3 and drawn_by(members[member]):
                d.run("renew_leaf", "admin", "renew", drawn[0], of=team)
                time.sleep(0.3)
            name, covers = members[member], [leaf for leaf in leaves if member in leaf.split(">")]
            how = dice.choice(["leave", "leave", "remove", "take out", "holder", "leaf"])
            args = {
                "leave": ["leave"],
                "remove": ["remove", name],
                "take out": ["team", "member", team, name, "--remove"],
                "holder": ["revoke", "--holder", name],
            }.get(how)
            if how == "leaf":
                drawn = drawn or drawn_by(name)
                args, covers = (
                    drawn and ["revoke", drawn[0]],
                    [leaf for leaf in covers if leaf.split(">")[0] == member],
                )
            if args:
                self.end(
                    dice,
                    self.tile_peers,
                    member if how == "leave" else "admin",
                    *args,
                    wait=how != "leave",
                    of=team,
                    covers=covers,
                )
                probe(covers)
            if dice.random() < 0.3:
                d.run("top_up", "admin", "top-up", cap, "--reads", 100, of=team, count=100)
        if dice.random() < 0.3:
            # A renewal must let nobody back in.
            row = d.run("renew", "admin", "renew", cap, "--revoke-delegated", of=team)
            if row["code"] == 0:
                leaves.update({member: (member, row["value"]["id"]) for member in members})
                probe(members)
        time.sleep(dice.uniform(0.2, 1))
        args = dice.choice(
            [["remove", "--team", team], ["revoke", cap], ["revoke", "--holder", f"team:{team}"]]
        )
        latecomer = beside(lambda: joined.append(self.enlist(dice, team, invitation)))
        self.end(dice, self.tile_peers, "admin", *args, of=team, covers=[*leaves, "late"])
        latecomer.join()
        leaves.update({"late": (joined[-1][0], cap)} if joined[-1] else {})
        probe(dice.sample(list(leaves), min(2, len(leaves))) + ["late"] * ("late" in leaves))
        stop.set()
        for reader in readers:
            reader.join()

    # Links.

    def view(self, link, url, share, stop, seed):
        dice, browser = random.Random(seed), Browser(url)

        def fetch(file, path, headers={}, **manner):
            row, body = browser.get(path, headers, **manner)
            stamps = (
                sorted(
                    {
                        int.from_bytes(body[at : at + 4], "little")
                        for at in range(0, len(body) - 3, 1024)
                    }
                )
                if share == LIVING and row["status"] in (200, 206)
                else []
            )
            return self.d.note(
                "view",
                of=link,
                leaf="link",
                share=share,
                file=file,
                path=path,
                headers=headers,
                got=mark(body),
                stamps=stamps,
                **row,
            )

        while not stop.wait(0.005 if share == "tiles" else 0.04):
            if share == "tiles":
                row = fetch(number := dice.randrange(TILES), NAMES[number])
            else:
                file, way = (
                    [dice.choice(FOLDERS), dice.randrange(4)],
                    dice.choice(["whole", "whole", "slow", "range", "resume"]),
                )
                path, size = (
                    f"{'v' if share == LIVING else 'f'}{file[0]}/{file[1]}",
                    (LIVING_SIZES if share == LIVING else SIZES)[file[1]],
                )
                start = dice.randrange(size) // 1024 * 1024
                headers = (
                    {"Range": f"bytes={start}-{dice.choice(['', start + dice.randrange(3, size)])}"}
                    if way == "range"
                    else {}
                )
                row = fetch(
                    file,
                    path,
                    headers,
                    pause=0.03 * (way == "slow"),
                    most=way == "resume" and start,
                )
                if way == "resume" and row["status"] == 200 and not row["whole"]:
                    row = fetch(
                        file,
                        path,
                        {
                            "Range": f"bytes={row['got'][0] // 1024 * 1024}-",
                            "If-Range": row["etag"],
                        },
                    )
            row["status"] in (200, 206) or stop.wait(0.05)
        browser.close()

    def link(self, dice, link):
        share, count, stop = (
            dice.choice(["s", "tiles", LIVING]),
            dice.choice([dice.randint(20, 400), HUGE, HUGE]),
            threading.Event(),
        )
        row = self.d.run(
            "grant",
            "admin",
            "link",
            share,
            "--portal",
            PORTAL,
            "--reads",
            count,
            "--label",
            link,
            *["--follow"] * (share == LIVING),
            of=link,
            count=count,
        )
        if row["code"] == 0:
            first = id = row["value"]["id"]
            viewers = [
                beside(self.view, link, row["value"]["url"], share, stop, dice.random())
                for _ in range(2)
            ]
            for _ in range(dice.randint(1, 3)):
                time.sleep(dice.uniform(0.3, 1.5))
                if (roll := dice.random()) < 0.2:
                    self.d.run("top_up", "admin", "top-up", id, "--reads", 30, of=link, count=30)
                elif roll < 0.4:
                    id = (self.d.run("renew", "admin", "renew", id, of=link)["value"] or {}).get(
                        "id", id
                    )
            self.end(
                dice,
                self.tile_peers + [PORTAL],
                "admin",
                "revoke",
                dice.choice([first, id]),
                of=link,
                covers=["link"],
            )
            time.sleep(0.4)
            stop.set()
            for viewer in viewers:
                viewer.join()
