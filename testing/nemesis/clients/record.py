"""Records what clients send and get back while nodes fail, and judges that record.

    record.py PROGRAM SEED SECONDS OUT      (with scripts/known-bugs on PYTHONPATH)

Jobs of every kind read through gateways or a portal, write with `put`, are topped up and renewed,
and then lose their access in one of many ways. `judge.py OUT` checks the record.
"""

import http.client
import itertools
import json
import os
import random
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
import urllib.parse
from collections.abc import Callable
from pathlib import Path
from typing import Any

from harness import Verdict, until
from harness.by_hand import Site, main
from judge import FILES, FOLDERS, content, judge, name_of

SEED, SECONDS, OUT = int(sys.argv[2]), float(sys.argv[3]), Path(sys.argv[4])
PEERS = "p1", "p2", "p3"
ROWS: list[dict[str, Any]] = []
now = time.monotonic


def note(kind: str, /, **facts: Any) -> dict[str, Any]:
    ROWS.append(row := {"row": kind, "t": now(), **facts})
    return row


def group_of(device: str) -> int:
    is_server = device[0] in "gp" and device[1:].isdigit()
    return 5000 + 1000 * (device[0] == "g") + int(device[1:]) if is_server else 0


class World:
    def __init__(self, site: Site) -> None:
        self.site, self.over, self.numbers = site, threading.Event(), itertools.count()
        self.free_folders = list(range(FOLDERS))
        self.probes: list[tuple[int, str, str, str]] = []
        command = site.command
        site.command = lambda device, *words: [*self.wrapper(device), *command(device, *words)]
        site.group(PEERS, ("portal",))
        files = itertools.product(range(FOLDERS), range(FILES))
        site.write("show", {name_of(*it): content(name_of(*it)) for it in files})
        site.shared("p1", "show")
        site.ok("p1", "receive", "show")
        site.ok("p1", "mirror", "add", "show", "--to", "p2", timeout=120)
        site.ok("p1", "mirror", "add", "show", "--to", "p3", "--on-demand")
        site.start("portal", "portal", "--listen", site.address())
        self.grantors = ["g1", "g2", "g3"]

    def wrapper(self, device: str) -> list[str]:
        """Each server has a group of its own, by which its packets are cut off."""
        words = ["env", f"COUNTDOWN_RUNTIME_DIR={self.runtime(device)}"]
        if device[0] == "g" and "SLOW_SYNC" in os.environ:
            words += [f"LD_PRELOAD={os.environ['SLOW_SYNC']}", f"SYNC_MS={SEED % 4 * 15}"]
        if device[0] == "g" and SEED % 3:
            words += [f"COUNTDOWN_MERGERS={['always', 'pulse'][SEED % 3 - 1]}"]
        return words + ["setpriv", f"--regid={group_of(device)}", "--clear-groups"]

    def runtime(self, device: str) -> Path:
        folder = Path(os.environ["COUNTDOWN_RUNTIME_DIR"], device)
        folder.mkdir(mode=0o700, exist_ok=True)
        return folder

    def ask(self, job: int, device: str, *words: object, **facts: Any) -> dict[str, Any]:
        sent, done = now(), self.site.run(device, "--json", *words, timeout=150)
        lines = [json.loads(it) for it in done.stdout.splitlines() if it[:1] in "[{"]
        value = lines[0] if lines and "error" not in lines[0] else None
        return note("command", job=job, device=device, words=list(map(str, words)), sent=sent,
                    code=done.returncode, value=value, err=done.stderr[-300:], **facts)  # fmt: skip

    def insist(self, job: int, device: str, *words: object, **facts: Any) -> dict[str, Any]:
        """For commands that are safe to repeat."""
        for _ in range(30):
            row = self.ask(job, device, *words, **facts)
            if row["code"] != 6:
                break
        return row

    def join(self, job: int, name: str) -> str:
        for _ in range(10):
            invited = self.site.run("admin", "invite", name)
            for _ in range(10 * (not invited.returncode)):
                if not self.site.run(name, "join", input=invited.stdout, timeout=150).returncode:
                    return name
        raise Abandoned


class Abandoned(Exception):
    pass


class Job:
    def __init__(self, world: World, dice: random.Random) -> None:
        self.w, self.dice, self.n = world, dice, next(world.numbers)
        self.stop, self.threads, self.servers = threading.Event(), [], []
        self.may_read = threading.Event()
        self.may_read.set()
        self.folder = world.free_folders.pop(0)
        self.path = f"d{self.folder}x"

    def must(self, device: str, *words: object, once: bool = False, **facts: Any) -> Any:
        row = (self.w.ask if once else self.w.insist)(self.n, device, *words, **facts)
        if row["code"]:
            raise Abandoned
        return row["value"][0] if isinstance(row["value"], list) else row["value"]

    def beside(self, work: Callable[..., None], *args: Any) -> None:
        self.threads.append(thread := threading.Thread(target=work, args=args, daemon=True))
        thread.start()

    def read(self, device: str, url: str, numbers: Any, gap: float) -> None:
        parts, connection = urllib.parse.urlsplit(url), None
        while not self.stop.wait(gap):
            self.may_read.wait()
            name, sent = name_of(self.folder, next(numbers) % FILES), now()
            try:
                connection = connection or http.client.HTTPConnection(parts.netloc, timeout=60)
                connection.request("GET", parts.path + name)
                reply = connection.getresponse()
                status, body = reply.status, reply.read()
            except (OSError, http.client.HTTPException) as error:
                status, body, connection = 0, repr(error).encode(), None
            said = "" if status == 200 else body[:200].decode(errors="replace")
            note("read", job=self.n, device=device, sent=sent, status=status, said=said,
                 right=body == content(name))  # fmt: skip
            status == 200 or self.stop.wait(0.2)

    def start_readers(self, device: str, url: str) -> None:
        numbers, gap = itertools.count(), self.dice.choice([0, 0.004, 0.02])
        for _ in range(4):
            self.beside(self.read, device, url, numbers, gap)

    def gateway(self, device: str, cap: str) -> None:
        words = "--json", "gateway", cap, "--cache-mib", 0, "--disk-cache", 0
        server = self.w.site.spawn(device, *words, stdout=subprocess.PIPE)
        self.servers.append(server)
        line = server.stdout.readline() if select.select([server.stdout], [], [], 30)[0] else b""
        if b'"url"' in line:
            self.start_readers(device, json.loads(line)["url"])
        self.w.probes.append((self.n, device, cap, name_of(self.folder, 0)))

    def write(self, device: str) -> None:
        while not self.stop.wait(0.5):
            name = f"{self.path}/out-{self.n}-{device}-{next(self.w.numbers)}w"
            local = self.w.site.root / f"local-{device}"
            local.write_bytes(content(name))
            self.w.ask(self.n, device, "put", self.ids[-1], local, "--path", name, put=name)

    def play(self) -> None:
        w, dice, n = self.w, self.dice, self.n
        kind = dice.choice(["plain", "child", "team", "team", "team-child", "link"])
        edits = kind != "link" and dice.random() < 0.35
        count, windows = dice.choice([300, 1500, 6000, 10**6]), dice.choice([1, 4, 8])
        owner = "p1" if dice.random() < 0.6 else w.join(n, f"own{n}x")
        self.must("p1", "owners", "show", "--add", owner)
        follows = edits or dice.random() < 0.5
        terms = ["--reads", count, *["--edit", "--writes", 500] * edits]
        wide = ["--leaves", 64, *["--follow"] * (follows and not edits)]
        devices = ["portal"] if kind == "link" else [w.join(n, f"a{n}x")]
        holder, team, parent = devices[0], f"crew{n}x", None
        if "team" in kind:
            devices.append(w.join(n, f"b{n}x"))
            self.must("admin", "team", "add", team, "--devices", 2, once=True)
            for device in devices:
                self.must("admin", "team", "member", team, device)
            holder = f"team:{team}"
        grant = owner, "grant", "show", "--path", self.path, *wide, *terms
        if kind == "link":
            words = "link", "show", "--portal", "portal", "--path", self.path, "--reads", count
            made, windows = self.must(owner, *words, *wide[2:]), 1
        elif "child" in kind:
            middle = w.join(n, f"m{n}x")
            parent = self.must(*grant, "--to", middle)["id"]
            words = "delegate", parent, "--to", holder, "--windows", windows, *terms
            made = self.must(middle, *words, *["--pooled"] * dice.randrange(2))
        else:
            made = self.must(*grant, "--to", holder, "--windows", windows)
        self.ids = ids = [made["id"]]
        note("job", job=n, kind=kind, edits=edits, count=count, windows=windows, id=ids[0])
        if kind == "link":
            url = made["url"].removesuffix(f"{self.path}/")
            self.start_readers("portal", url)
        for device in devices * (kind != "link"):
            self.gateway(device, ids[0])
            edits and self.beside(self.write, device)
        for _ in range(dice.randrange(4)):
            w.over.wait(dice.uniform(0.5, 3))
            if dice.random() < 0.4 and not parent:
                w.ask(n, dice.choice(["p1", owner]), "top-up", ids[-1], "--reads", 500, adds=500)
                continue
            if dice.random() < 0.3 and not parent:
                more = dice.choice(["--leaves", "--windows"] if kind != "link" else ["--leaves"])
                w.ask(n, owner, "top-up", ids[-1], more, 1, widens=more == "--windows")
            target = ids[-1]
            if "team" in kind and dice.random() < 0.6:
                tree = w.ask(n, "admin", "tree", target)["value"] or []
                target = next((it["id"] for it in tree if it.get("parent") == target), target)
            row = w.ask(n, "p1", "renew", target, "--revoke-delegated", renews=target == ids[-1])
            if row["code"] == 0 and row["renews"]:
                ids.append(row["value"]["id"])
                for device in devices * (kind != "link"):
                    self.gateway(device, ids[-1])
        w.over.wait(dice.uniform(1, 4))
        ways = [(("p1", "revoke", dice.choice(ids)), devices)] * 2
        ways += [
            (
                (dice.choice(["p1", "admin"]), "revoke", "--share", "show", "--path", self.path),
                devices,
            )
        ]
        if kind != "link":
            ways += [(("admin", "remove", devices[0]), devices[:1])]
            ways += [(("p1", "revoke", "--holder", devices[0]), devices[:1])]
        if "team" in kind:
            ways += [(("admin", "remove", "--team", team), devices)]
            ways += [(("p1", "revoke", "--holder", holder), devices)]
            ways += [(("admin", "team", "member", team, devices[0], "--remove"), devices[:1])]
        if parent:
            ways += [((middle, "revoke", parent), devices), (("admin", "remove", middle), devices)]
        if owner != "p1":
            ways += [(("admin", "remove", owner), devices)] * 3
        words, ended = dice.choice(ways)
        if (luck := dice.random()) < 0.3:
            self.end_unheard(words, ended)
        elif luck < 0.6:
            w.insist(n, *words, ends=ended)
        w.insist(n, *words, "--wait", ends=ended)
        time.sleep(1)
        w.insist(n, "admin", "revoke", parent or ids[0], "--wait", ends=devices)
        owner == "p1" or w.insist(n, "admin", "remove", owner)
        time.sleep(0.5)

    def end_unheard(self, words: tuple[str, ...], ended: list[str]) -> None:
        """The readers save their units for after the receipt, and no peer hears of the revocation."""
        site, table = self.w.site, f"deaf{self.n}"
        ports = ",".join(site.endpoints[it].split(":")[1] for it in list(self.w.grantors))
        rule = (
            f"meta skgid 5001-5003 tcp dport {{{ports}}} drop; tcp sport {{{ports}}} ct mark 7 drop"
        )
        mark = f"meta skgid 5001-5003 tcp dport {{{ports}}} ct mark set 7"
        chain = f"chain out {{ type filter hook output priority 0; {mark}; {rule}; }}"
        self.may_read.clear()
        subprocess.run(
            ["nft", "-f", "-"], input=f"table ip {table} {{ {chain}; }}".encode(), check=True
        )
        # `revoke --path` would wait for the peers.
        "--share" in words or self.w.ask(self.n, *words, ends=ended)
        self.may_read.set()
        time.sleep(1)
        subprocess.run(["nft", "delete", "table", "ip", table], check=True)

    def end(self) -> None:
        self.stop.set()
        self.may_read.set()
        for thread in self.threads:
            thread.join()
        for server in self.servers:
            server.kill()
            server.communicate()
        self.w.free_folders.append(self.folder)


def jobs(world: World, seed: int) -> None:
    dice = random.Random(seed)
    while not world.over.is_set():
        job = Job(world, dice)
        try:
            job.play()
        except Abandoned:
            note("abandoned", job=job.n)
        except Exception:
            note("broken", job=job.n, why=traceback.format_exc())
        job.end()


def faults(world: World, dice: random.Random) -> None:
    site, grantors = world.site, world.grantors

    def port(name: str) -> str:
        return site.words[name][site.words[name].index("--listen") + 1].split(":")[1]

    def down(names: list[str], how: int, meanwhile: Callable[[str], Any] = str) -> None:
        site.stop(*names, how=how)
        began = now()
        time.sleep(dice.uniform(0, 2.5))
        note("down", nodes=names, since=began)
        for name in names:
            meanwhile(name)
            site.start(name, wait=0)

    def reboot(name: str) -> None:
        shutil.rmtree(world.runtime(name))

    def old_disk(name: str) -> None:
        reboot(name)
        folder, old = site.home(name) / "grantor", site.root / f"old-{name}"
        folder.rename(spare := site.root / "spare")
        old.exists() and old.rename(folder)
        spare.rename(old)

    def settle() -> None:
        def works() -> bool:
            rows = (site.lines("admin", "status") or [{}])[0].get("grantors", [{}])
            return all(it.get("state") in ("leader", "follower") for it in rows)

        note("settled", ok=bool(until(60, works, 0.3)))

    def pause(names: list[str]) -> None:
        for name in names:
            site.running[name].send_signal(signal.SIGSTOP)
        began = now()
        time.sleep(dice.uniform(0.3, 5))
        note("down", nodes=names, since=began)
        for name in names:
            site.running[name].send_signal(signal.SIGCONT)

    def cut(names: list[str]) -> None:
        """From the other servers, but not from readers. In half the cuts, only its own dials fail."""
        others = [it for it in (*grantors, *PEERS) if it not in names]
        ways = [(names, others), (others, names)][: dice.choice([1, 2, 2])]
        rules = "".join(
            f"meta skgid {group_of(one)} tcp dport {port(other)} drop; "
            for ours, theirs in ways
            for one, other in itertools.product(ours, theirs)
            if group_of(one)
        )
        table = f"table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}"
        subprocess.run(["nft", "-f", "-"], input=table.encode(), check=True)
        time.sleep(dice.uniform(1, 6))
        subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)

    def ballast() -> None:
        """Fills the log, so that snapshots are taken under the faults."""
        paths = site.root / "paths"
        paths.write_text("".join(f"out/{name_of(9, it)[4:] * 11}\n" for it in range(4000)))
        for _ in range(200):
            if world.over.wait(0.3):
                return
            made = site.run(
                "p1", "grant", "show", "--to", "p1", "--writes", 1, "--paths-from", paths
            )
            made.returncode or site.run("p1", "revoke", made.stdout.strip())

    def move(name: str) -> None:
        site.stop(name)
        site.run(name, "grantor", "prepare-move")
        words = list(site.words[name])
        words[words.index("--listen") + 1] = site.address()
        site.endpoints[name] = site.start(name, *words).split()[-1]
        world.insist(-1, "admin", "grantor", "add", site.endpoints[name])

    def replace(name: str) -> None:
        new = f"g{10 + next(world.numbers)}"
        world.insist(-1, "admin", "grantor", "add", site.grantor(new))
        world.insist(-1, "admin", "grantor", "remove", site.endpoints[name].split("@")[0])
        site.kill(name)
        grantors[grantors.index(name)] = new

    def full_disk(name: str) -> None:
        # The shim for slow syncs aborts if a write fails.
        calls = "fdatasync" if "SLOW_SYNC" in os.environ else "pwrite64,fdatasync"
        fault = f"inject={calls}:error={dice.choice(['ENOSPC', 'EIO'])}"
        words = "strace", "-f", "-o", os.devnull, "-e", fault, "-p", str(site.running[name].pid)
        strace = subprocess.Popen(words, stderr=subprocess.DEVNULL)
        time.sleep(dice.uniform(0.5, 3))
        strace.terminate()
        strace.wait()

    def left_behind(name: str) -> None:
        """A home moves with no `prepare-move`. The old one later runs in its place, with its witness."""

        def swap(name: str) -> None:
            for folder in site.home(name) / "grantor", world.runtime(name):
                spare, old = folder.with_name("spare"), folder.with_name(f"{folder.name}-left")
                folder.rename(spare), old.rename(folder), spare.rename(old)

        def copy(name: str) -> None:
            folder, runtime = site.home(name) / "grantor", world.runtime(name)
            for it in folder, runtime:
                shutil.rmtree(it.with_name(f"{it.name}-left"), ignore_errors=True)
            shutil.copytree(folder, folder.with_name("grantor-left"))
            runtime.rename(runtime.with_name(f"{name}-left"))

        down([name], signal.SIGKILL, copy)
        settle()
        time.sleep(2)
        down(list(grantors), signal.SIGKILL, lambda it: it == name and swap(it))

    def shrink() -> None:
        """To one grantor, which is killed as the group grows again."""
        for name in dice.sample(grantors, 2):
            world.insist(-1, "admin", "grantor", "remove", site.endpoints[name].split("@")[0])
            site.kill(name)
            grantors.remove(name)
        for _ in range(2):
            new = f"g{10 + next(world.numbers)}"
            endpoint = site.grantor(new)
            adding = site.spawn("admin", "grantor", "add", endpoint)
            time.sleep(dice.uniform(0, 0.4))
            down(grantors[:1], signal.SIGKILL)
            adding.wait()
            world.insist(-1, "admin", "grantor", "add", endpoint)
            grantors.append(new)

    threading.Thread(target=ballast, daemon=True).start()
    while not world.over.wait(dice.uniform(0.5, 3)):
        one, peer = dice.choice(grantors), dice.choice(PEERS)
        some = dice.choice(
            [[one], [peer], [peer], [one, peer], dice.sample(grantors, 2), ["portal"]]
        )
        all_faults = {
            "kill": lambda: down(some, signal.SIGKILL),
            "kill again": lambda: down(some, signal.SIGKILL),
            "stop": lambda: down(some, signal.SIGTERM),
            "pause": lambda: pause(some),
            "pause again": lambda: pause(some),
            "cut": lambda: cut(some),
            "cut peers": lambda: cut(dice.sample(PEERS, dice.randint(1, 3))),
            "cut peers again": lambda: cut(dice.sample(PEERS, dice.randint(1, 3))),
            "full disk": lambda: full_disk(one),
            "left behind": lambda: left_behind(one),
            "shrink": shrink,
            "power": lambda: down(list(grantors), signal.SIGKILL, reboot),
            "old disk": lambda: down([one], signal.SIGKILL, old_disk),
            "move": lambda: move(one),
            "replace": lambda: replace(one),
            "require": lambda: world.insist(-1, "admin", "grantor", "require", "0.8.0"),
            "backup": lambda: world.insist(-1, "admin", "grantor", "backup", site.root / "backup"),
        }
        fault = dice.choice(list(all_faults) + ["full disk", "left behind", "shrink"])
        note("fault", fault=fault, one=one, some=some)
        all_faults[fault]()
        settle()
        for name, child in list(site.running.items()):
            if child.poll() is not None:
                note("died", node=name, code=child.returncode, log=site.log(name)[-600:])
                site.start(name, wait=0)


def trial(site: Site, _control: bool) -> Verdict:
    world = World(site)
    threads = [threading.Thread(target=jobs, args=(world, SEED * 100 + it)) for it in range(5)]
    for thread in threads:
        thread.start()
    threading.Timer(SECONDS, world.over.set).start()
    try:
        faults(world, random.Random(SEED))
    except Exception:
        note("broken", why=traceback.format_exc())
        world.over.set()
    for thread in threads:
        thread.join()
    note("snapshots", logs=[os.listdir(site.home(it) / "grantor") for it in world.grantors])
    site.kill(*world.grantors)
    for name in world.grantors:
        words = "grantor", "restore", site.home(name) / "grantor", "--dry-run"
        note("loaded", node=name, code=site.run("admin", *words).returncode)
        site.start(name)
    for job, device, cap, name in world.probes:
        # Every grantor may have moved since the device's job ended.
        shutil.copy(site.home("admin") / "group.json", site.home(device))
        world.insist(job, device, "cat", cap, name, probe=True)
    for row in [it for it in ROWS if it["row"] == "job"]:
        rows = site.lines("admin", "audit", row["id"])
        note("audit", job=row["job"], rows=rows[0] if rows and isinstance(rows[0], list) else rows)
        world.insist(row["job"], "admin", "tree", row["id"], final=True)
    site.run("p1", "get", "show", site.root / "got", timeout=200)
    got = (it for it in (site.root / "got").glob("*/out-*"))
    names = {str(it.relative_to(site.root / "got")): it.read_bytes() for it in got}
    note("published", files={name: data == content(name) for name, data in names.items()})
    OUT.write_text("".join(json.dumps(it) + "\n" for it in ROWS))
    for name in site.running:
        if "panicked" in site.log(name):
            print(name, site.log(name)[-1500:])
    return judge(ROWS)


main(trial)
