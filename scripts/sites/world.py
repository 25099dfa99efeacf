"""Sites as network namespaces joined by `router.c`, with real processes and real TCP in them."""

from __future__ import annotations

import ctypes
import fcntl
import itertools
import mmap
import os
import struct
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

SITES = 8
TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
LATE_MS = 200
MIB = 1 << 20
NOBODY = 65534
AS_NOBODY = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]


class Link(ctypes.Structure):
    """One direction, as `router.c` reads it."""

    _fields_ = [
        (name, ctypes.c_uint64)
        for name in ("delay_ns", "lost_in_a_million", "bits_a_second", "queue_ns", "bytes_carried")
    ]


def output(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, timeout=120)
    assert done.returncode == 0, f"{words}: {done.stderr}"
    return done.stdout.strip()


def wait_until(holds: Callable[[], object], limit: float = 30) -> float:
    """Returns the seconds that it took, or infinity."""
    began = time.monotonic()
    while not holds():
        if time.monotonic() > began + limit:
            return float("inf")
        time.sleep(0.05)
    return time.monotonic() - began


def start_router(folder: Path, devices: list[int]) -> ctypes.Array[ctypes.Array[Link]]:
    """Joins a tun device of each site. Gives the links, by the sites that they lead from and to."""
    table, router = folder / "links", folder / "router"
    table.write_bytes(bytes(SITES * SITES * ctypes.sizeof(Link)))
    output("cc", "-O2", "-o", router, Path(__file__).with_name("router.c"))
    subprocess.Popen(["nice", "-n-15", router, table, *map(str, devices)], pass_fds=devices)
    return (Link * SITES * SITES).from_buffer(mmap.mmap(os.open(table, os.O_RDWR), 0))


class Network:
    """`congestion` is each host's default. With `lock` before it, no socket may choose another."""

    def __init__(self, folder: Path, sites: list[str], congestion: str) -> None:
        self.sites, self.holders = sites, {}
        self.links = start_router(folder, [self.add_site(site, congestion) for site in sites])

    def add_site(self, site: str, congestion: str) -> int:
        holder = self.holders[site] = subprocess.Popen(["unshare", "--net", "sleep", "3600"]).pid
        own = os.readlink("/proc/self/ns/net")
        assert wait_until(lambda: os.readlink(f"/proc/{holder}/ns/net") != own) < 30
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"wan", TUN_WITHOUT_HEADER))
        output("ip", "link", "set", "wan", "netns", holder)
        for command in [
            "link set lo up",
            "link set wan mtu 1500 txqueuelen 20000 up",
            f"addr add {self.address(site)}/32 dev wan",
            f"route add 10.99.0.0/16 dev wan congctl {congestion}",
        ]:
            output(*self.at(site), "ip", *command.split())
        return device

    def at(self, site: str) -> list[str]:
        return ["nsenter", "--target", str(self.holders[site]), "--net"]

    def address(self, site: str) -> str:
        return f"10.99.{self.sites.index(site)}.1"

    def both_ways(self, one: str, other: str) -> list[Link]:
        a, b = self.sites.index(one), self.sites.index(other)
        return [self.links[a][b], self.links[b][a]]

    def join(self, one: str, other: str, ms: int, mbit: int = 0, queue_ms: int = 50) -> None:
        for link in self.both_ways(one, other):
            link.delay_ns, link.bits_a_second = ms * 500_000, mbit * 10**6
            link.queue_ns = queue_ms * 10**6

    def lose(self, one: str, other: str, percent: float) -> None:
        for link in self.both_ways(one, other):
            link.lost_in_a_million = round(percent * 10_000)

    def crossed(self, one: str, other: str) -> int:
        return sum(link.bytes_carried for link in self.both_ways(one, other))


@dataclass
class Read:
    """Times are those of `time.monotonic`."""

    due: float
    ms: float
    outcome: str

    @property
    def ended(self) -> float:
        return self.due + self.ms / 1000


def late_percent(reads: list[Read]) -> float:
    return 100 * sum(it.ms >= LATE_MS or it.outcome != "ok" for it in reads) / len(reads)


def percentile(reads: list[Read], part: float) -> float:
    return sorted(it.ms for it in reads)[int(part * len(reads))]


class Job:
    """One run of `paced-reads`, which compares every answer with the shared folder."""

    def __init__(self, words: list[str], record: Path) -> None:
        self.record, self.began = record, time.monotonic()
        with record.open("w") as out:
            self.process = subprocess.Popen(words, stdout=out)

    def reads(self, since: float = 0) -> list[Read]:
        """Waits for its end. Gives the reads that were due from so many seconds after its start."""
        assert self.process.wait() == 0, "a read got wrong bytes"
        rows = (line.split(" ", 2) for line in self.record.read_text().splitlines())
        reads = [Read(float(due), float(ms), outcome) for due, ms, outcome in rows]
        return [it for it in reads if it.due >= self.began + since]


class Group:
    """Grantors `g0`, `g1` and so on at `grantors`, and an `admin` that serves at the first site.

    They run as an ordinary user, but for the devices whose names begin with `root`.
    """

    def __init__(self, binary: Path, folder: Path, network: Network, grantors: list[str]) -> None:
        self.binary, self.folder, self.network = binary, folder, network
        self.grantors = [f"g{number}" for number in range(len(grantors))]
        self.sites = dict(zip(self.grantors, grantors, strict=True)) | {"admin": network.sites[0]}
        self.ports: dict[str, int] = {}
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.numbers = itertools.count()
        self.founder = self.run("admin", "id")
        self.run("admin", "grantor", "init", *map(self.start_grantor, self.grantors))
        self.start("admin", "serve")

    def command(self, device: str, *words: object) -> list[str]:
        home = ["--home", str(self.folder / device)]
        return [*self.on(device), str(self.binary), *home, *map(str, words)]

    def on(self, device: str) -> list[str]:
        """What runs a program at the device's site, and as its user."""
        runtime = ["env", f"COUNTDOWN_RUNTIME_DIR={self.folder / device}.runtime"]
        user = [] if device.startswith("root") else AS_NOBODY
        return [*self.network.at(self.sites[device]), *user, *runtime]

    def run(self, device: str, *words: object) -> str:
        return output(*self.command(device, *words))

    def time_ms(self, device: str, *words: object) -> float:
        began = time.monotonic()
        self.run(device, *words)
        return 1000 * (time.monotonic() - began)

    def start(self, device: str, *words: object) -> str:
        """Gives its first line."""
        port = self.ports.setdefault(device, 7400 + 2 * len(self.ports))
        listen = f"{self.network.address(self.sites[device])}:{port}"
        words += ("--listen", listen, "--metrics", f"127.0.0.1:{port + 1}")
        with (self.folder / f"{device}.log").open("a") as log:
            process = subprocess.Popen(
                self.command(device, *words), stdout=subprocess.PIPE, stderr=log, text=True
            )
        self.processes[device] = process
        assert process.stdout
        return process.stdout.readline()

    def start_grantor(self, device: str) -> str:
        return self.start(device, "grantor", "run", "--founder", self.founder).split()[-1]

    def stop(self, device: str) -> None:
        self.processes[device].terminate()
        self.processes.pop(device).wait()

    def admit(self, device: str, site: str) -> None:
        self.sites[device], invitation = site, self.folder / f"{device}.invitation"
        invitation.write_text(self.run("admin", "invite", device))
        self.run(device, "join", invitation)

    def peers(self, site: str, count: int, *options: str) -> list[str]:
        names = [f"{site}-{next(self.numbers)}" for _ in range(count)]
        for name in names:
            self.admit(name, site)
            self.start(name, "serve", *options)
        return names

    def share(self, name: str, files: int, mib: int) -> None:
        folder = self.folder / "shares" / name
        folder.mkdir(parents=True)
        for number in range(files):
            (folder / f"{number:03}.bin").write_bytes(os.urandom(mib * MIB))
        self.publish(name)

    def publish(self, name: str) -> None:
        folder = self.folder / "shares" / name
        output("chown", "-R", f"{NOBODY}:{NOBODY}", folder)
        self.run("admin", "share", folder, "--name", name)

    def mirror(self, share: str, peers: list[str], *options: str) -> None:
        self.run("admin", "mirror", "add", share, *options, "--to", *peers)

    def grant(self, share: str, holder: str) -> str:
        return self.run("admin", "grant", share, "--to", holder, "--reads", "1g")

    def job(self, holder: str, cap: str, share: str, pace: str, seconds: float, kib: int) -> Job:
        """`pace` is as `paced-reads` takes it."""
        reader = self.binary.parent / "examples/paced-reads"
        words = [
            self.folder / holder,
            cap,
            self.folder / "shares" / share,
            pace,
            seconds,
            kib << 10,
        ]
        record = self.folder / f"{next(self.numbers)}.reads"
        return Job([*self.on(holder), *map(str, [reader, *words])], record)

    def metric(self, device: str, name: str) -> float:
        address = f"http://127.0.0.1:{self.ports[device] + 1}/metrics"
        page = output(*self.network.at(self.sites[device]), "curl", "-s", "--noproxy", "*", address)
        values = dict(line.rsplit(" ", 1) for line in page.splitlines())
        return float(values.get(f"countdown_{name}", 0))

    def leader(self) -> str | None:
        running = (it for it in self.grantors if it in self.processes)
        return next((it for it in running if self.metric(it, "grantor_is_leader")), None)
