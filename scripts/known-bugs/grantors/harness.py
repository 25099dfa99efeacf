"""A local cluster for the scripts in this folder. Each is run as `SCRIPT PATH/TO/countdown [--control]`.

It needs root, as each cluster has network, mount and process namespaces of its own.
"""

import hashlib
import http.client
import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

CONTROL = "--control" in sys.argv
VERBOSE = "-v" in sys.argv
IP = "127.9.9.1"
# With no digits they are no sequence, so nothing is read ahead.
NAMES = [
    hashlib.md5(bytes(n)).hexdigest()[:12].translate(str.maketrans("0123456789", "ghijklmnop"))
    for n in range(600)
]
T = TypeVar("T")
Done = subprocess.CompletedProcess[str]
Verdict = tuple[bool, str]


class SetUp(Exception):
    pass


def until(seconds: float, test: Callable[[], T]) -> T:
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def need(fact: T, complaint: str) -> T:
    if not fact:
        raise SetUp(complaint)
    return fact


def why(done: Done) -> str:
    return f"exit {done.returncode} {done.stderr.strip()[-300:]!r}"


def tool(*command: object, feed: str | None = None) -> None:
    done = subprocess.run([str(it) for it in command], input=feed, capture_output=True, text=True)
    need(not done.returncode, f"{command[0]}: {why(done)}")


def fetch(url: str) -> tuple[int, bytes]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with direct.open(url, timeout=40) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def fill(folder: Path) -> Path:
    """Fills the disk of `folder`, and returns the file that does so."""
    with open(folder / "filler", "ab", buffering=0) as out:
        for size in 1 << 20, 1024:
            try:
                while True:
                    out.write(bytes(size))
            except OSError:
                os.fsync(out.fileno())
    return folder / "filler"


class Studio:
    def __init__(self, binary: str, top: Path) -> None:
        self.binary, self.top, self.homes = binary, top, top / "homes"
        self.started: list[subprocess.Popen[bytes]] = []
        self.nodes: dict[str, Any] = {}
        self.grantors: list[str] = []
        self.hung: list[Path] = []

    def spawn(self, command: Iterable[object], log: str) -> subprocess.Popen[bytes]:
        with open(self.top / f"{log}.log", "ab") as out:
            words = [str(it) for it in command]
            child = subprocess.Popen(words, stdout=out, stderr=out, start_new_session=True)
        self.started.append(child)
        return child

    def log(self, name: str) -> str:
        return (self.top / f"{name}.log").read_text(errors="replace")

    def up(self, peers: int, agents: int, grantors: int) -> None:
        sizes = "--peers", peers, "--agents", agents, "--grantors", grantors, "--relays", 0
        self.spawn([self.binary, "up", self.homes, *sizes, "--ip", IP], "up")
        need(until(60, lambda: "ready" in self.log("up")), f"no cluster: {self.log('up')[-200:]}")
        nodes = json.loads((self.homes / "cluster.json").read_text())["nodes"]
        self.nodes = {it["name"]: it for it in nodes}
        self.grantors = [it for it in self.nodes if it.startswith("grantor")]

    def line(self, device: str, *args: object) -> list[str]:
        return [self.binary, "--home", str(self.homes / device), *map(str, args)]

    def run(self, device: str, *args: object) -> Done:
        line, began = self.line(device, *args), time.monotonic()
        done = subprocess.run(line, capture_output=True, text=True, errors="replace", timeout=110)
        if VERBOSE:
            said = done.stdout[:1500].strip(), done.stderr[-700:].strip()
            took = f"({time.monotonic() - began:.1f} s)"
            print(f"{device}$", *args[:14], "->", done.returncode, took, *said, flush=True)
        return done

    def ok(self, device: str, *args: object) -> str:
        done = self.run(device, *args)
        need(not done.returncode, f"`{' '.join(map(str, args[:3]))}` on {device}: {why(done)}")
        return done.stdout.strip()

    def json(self, device: str, *args: object) -> Any:
        return json.loads(self.ok(device, "--json", *args).splitlines()[-1])

    def folder(self, name: str, files: dict[str, bytes]) -> Path:
        for path, data in files.items():
            (self.top / name / path).parent.mkdir(parents=True, exist_ok=True)
            (self.top / name / path).write_bytes(data)
        return self.top / name

    def share(self, owner: str, files: dict[str, bytes] | None = None) -> None:
        self.ok(owner, "share", self.folder("show", files or {"plate": b"plate"}), "--name", "show")

    def team(self, name: str, *members: str) -> None:
        self.ok("admin", "team", "add", name)
        for member in members:
            self.ok("admin", "team", "member", name, member)

    def listener(self, device: str, *args: object) -> str:
        """Starts a gateway or a portal, and returns its URL."""
        log = f"{args[0]}-{len(self.started)}"
        self.spawn(self.line(device, *args), log)
        need(until(30, lambda: "http://" in self.log(log)), f"no {args[0]}: {self.log(log)}")
        return next(it for it in self.log(log).split() if it.startswith("http://"))

    def gateway(self, device: str, cap: str) -> str:
        """It has no cache, so each read costs a unit."""
        return self.listener(device, "gateway", cap, "--cache-mib", 0, "--disk-cache", 0)

    def show(self, cap: str) -> Any:
        return self.json("admin", "show", cap)

    def stop(self, name: str, how: int = signal.SIGTERM) -> None:
        pid = self.nodes[name]["pid"]
        os.kill(pid, how)

        def has_ended() -> bool:
            try:
                state = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
                return state == "Z" and len(os.listdir(f"/proc/{pid}/task")) == 1
            except OSError:
                return True

        need(until(30, has_ended), f"{name} did not stop")

    def start(self, name: str) -> None:
        """Returns once it listens."""
        log = f"{name}-{len(self.started)}"
        self.nodes[name] |= {"pid": self.spawn(self.nodes[name]["command"], log).pid, "log": log}
        need(until(30, lambda: self.address(name) in self.log(log)), f"{name}: {self.log(log)}")

    def address(self, name: str) -> str:
        command = self.nodes[name]["command"]
        return command[command.index("--listen") + 1]

    def await_health(self) -> None:
        def is_whole() -> bool:
            said = self.run("admin", "--json", "status").stdout.splitlines()
            rows = json.loads(said[0]).get("grantors", []) if said else []
            states = sorted(it["state"] for it in rows)
            return states == ["follower"] * (len(self.grantors) - 1) + ["leader"]

        need(until(40, is_whole), "not all grantors are at work")

    def leader(self) -> str:
        rows = json.loads(self.run("admin", "--json", "status").stdout.splitlines()[0])["grantors"]
        address = next(it["address"] for it in rows if it["state"] == "leader")
        return next(it for it in self.grantors if self.address(it) == address)

    def give_disk(self, name: str, mebibytes: int = 16) -> Path:
        """Moves the home of a device that runs nothing to a small disk of its own."""
        home, old = self.homes / name, self.top / f"{name}.old"
        home.rename(old)
        home.mkdir()
        image = self.top / f"{name}.img"
        tool("mkfs.ext4", "-q", "-m", 0, "-b", 4096, image, f"{mebibytes}M")
        tool("mount", "-o", "loop", image, home)
        tool("cp", "-a", f"{old}/.", home)
        shutil.rmtree(old)
        return home

    def give_grantors_disks(self) -> None:
        for name in self.grantors:
            self.stop(name)
            self.give_disk(name, 160)
            self.start(name)
            self.await_health()

    def hang_disk(self, name: str) -> None:
        """Every write to the disk from `give_disk` waits."""
        need((self.homes / name).is_mount(), f"{name} has no disk of its own")
        self.hung.append(self.homes / name)
        tool("fsfreeze", "--freeze", self.homes / name)

    def leave_behind(self, follower: str) -> None:
        """Hangs the disk of a follower that is level, and logs entries until it applies no more."""

        def lag() -> int:
            applied = [it["applied"] for it in self.json("admin", "status")["grantors"]]
            return max(applied) - min(applied)

        def is_behind() -> bool:
            self.ok("admin", "limit", "admin", "--connections", 2000)
            return lag() > 10

        need(until(20, lambda: lag() == 0), "a grantor is behind")
        self.hang_disk(follower)
        need(until(40, is_behind), f"{follower} keeps up")

    def wake_disks(self) -> None:
        while self.hung:
            subprocess.run(["fsfreeze", "--unfreeze", self.hung.pop()])


class Reader:
    """Reads the files `NAMES` in turn through a gateway, at up to 100 a second, until it ends."""

    def __init__(self, studio: Studio, device: str, cap: str) -> None:
        self.url = studio.gateway(device, cap)
        self.served = 0
        self.refusals: list[bytes] = []
        threading.Thread(target=self.work, daemon=True).start()
        self.await_reads(100)

    def work(self) -> None:
        for name in itertools.cycle(NAMES):
            try:
                status, body = fetch(self.url + name)
            except (OSError, http.client.HTTPException):
                return
            if status == 200:
                self.served += 1
            else:
                self.refusals.append(body)
            time.sleep(0.01)

    def await_reads(self, more: int) -> None:
        goal = self.served + more
        need(until(60, lambda: self.served >= goal), f"no reads are served: {self.refusals[-1:]}")


def main(
    test: Callable[[Studio], Verdict], peers: int = 1, agents: int = 2, grantors: int = 3
) -> None:
    """`test` returns whether the result is right, and what it saw."""
    if "CLUSTER_FOLDER" not in os.environ:
        # Every process and mount ends with the namespaces.
        with tempfile.TemporaryDirectory(prefix="core-") as top:
            own = "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"
            places = {"CLUSTER_FOLDER": top, "COUNTDOWN_RUNTIME_DIR": f"{top}/run"}
            command = ["unshare", *own, sys.executable, "-B", *sys.argv]
            code = subprocess.run(command, env=os.environ | places).returncode
            has_begun = Path(top, "run").exists()
        sys.exit(code if has_begun and code in (0, 1) else 2)
    studio = Studio(str(Path(sys.argv[1]).resolve()), Path(os.environ["CLUSTER_FOLDER"]).resolve())
    try:
        (studio.top / "run").mkdir()
        tool("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", studio.top / "run")
        tool("ip", "link", "set", "lo", "up")
        studio.up(peers, agents, grantors)
        is_right, saw = test(studio)
        code, saw = (0, f"right: {saw}") if is_right else (1, f"BUG: {saw}")
    except (SetUp, subprocess.TimeoutExpired) as error:
        code, saw = 2, f"set-up failed: {error}"
    except Exception as error:
        traceback.print_exc()
        code, saw = 2, f"set-up failed: {error!r}"
    finally:
        studio.wake_disks()
    print(saw, flush=True)
    os._exit(code)
