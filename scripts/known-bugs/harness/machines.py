"""A group whose grantors each have a network card."""

import hashlib
import json
import os
import subprocess
import time
from pathlib import Path

from .by_hand import GRANTORS, Site
from .jobs import LETTERS
from .load import together
from .play import CONTROL, VERBOSE, need, play, system, until

BEGAN = time.monotonic()


def note(*words: object) -> None:
    if VERBOSE:
        print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


class Machines(Site):
    """Each grantor has a network namespace and a card of its own. All else is on the switch."""

    def __init__(self, program: str, root: Path) -> None:
        super().__init__(program, root)
        self.hosts: dict[str, tuple[int, str]] = {}
        self.prefix: dict[str, list[str]] = {}
        system("ip", "link", "add", "switch", "type", "bridge")
        system("ip", "addr", "add", "10.9.0.100/24", "dev", "switch")
        system("ip", "link", "set", "switch", "up")

    def address(self) -> str:
        return f"10.9.0.100:{next(self.ports)}"

    def inside(self, name: str) -> list[str]:
        return ["nsenter", "-t", str(self.hosts[name][0]), "-n"] if name in self.hosts else []

    def command(self, device: str, *words: object) -> list[str]:
        return [
            *self.inside(device),
            *self.prefix.get(device, []),
            *super().command(device, *words),
        ]

    def machine(self, name: str) -> str:
        holder = subprocess.Popen(["unshare", "--net", "sleep", "3600"])
        ours = os.readlink("/proc/self/ns/net")
        need(
            until(5, lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != ours, 0.01),
            "no namespace",
        )
        ip = f"10.9.0.{len(self.hosts) + 1}"
        self.hosts[name] = holder.pid, ip
        system(
            "ip",
            "link",
            "add",
            f"to-{name}",
            "type",
            "veth",
            "peer",
            "name",
            "card",
            "netns",
            holder.pid,
        )
        system("ip", "link", "set", f"to-{name}", "master", "switch", "up")
        system(*self.inside(name), "ip", "addr", "add", f"{ip}/24", "dev", "card")
        for card in "card", "lo":
            system(*self.inside(name), "ip", "link", "set", card, "up")
        return ip

    def grantor(self, name: str, *more: object, founder: str = "admin") -> str:
        words = (
            "grantor",
            "run",
            "--listen",
            f"{self.machine(name)}:7000",
            "--founder",
            self.ok(founder, "id"),
        )
        self.endpoints[name] = self.start(name, *words, *more).split()[-1]
        return self.endpoints[name]

    def shape(self, name: str, packets: int, queue: int) -> None:
        """That machine's card passes so many packets a second each way, and `queue` more can wait."""
        bucket = (
            "tbf",
            "rate",
            f"{packets * 1500 * 8}bit",
            "burst",
            "32k",
            "mpu",
            1500,
            "limit",
            "1m",
        )
        for place, card in (self.inside(name), "card"), ([], f"to-{name}"):
            system(*place, "tc", "qdisc", "add", "dev", card, "root", "handle", "1:", *bucket)
            system(
                *place, "tc", "qdisc", "add", "dev", card, "parent", "1:1", "pfifo", "limit", queue
            )

    def unshape(self, name: str) -> None:
        system(*self.inside(name), "tc", "qdisc", "del", "dev", "card", "root")
        system("tc", "qdisc", "del", "dev", f"to-{name}", "root")

    def rows(self) -> dict[str, dict]:
        try:
            return self.states()
        except (IndexError, KeyError):
            return {}

    def brief(self) -> str:
        rows = sorted(self.rows().items())
        return "; ".join(f"{n} {r['state']} t{r.get('term')} @{r.get('applied')}" for n, r in rows)

    def memory_mib(self, name: str, field: str = "VmRSS") -> int:
        lines = Path(f"/proc/{self.running[name].pid}/status").read_text().splitlines()
        return next((int(it.split()[1]) >> 10 for it in lines if it.startswith(field)), 0)

    def snapshot_mib(self, name: str) -> int:
        files = (self.home(name) / "grantor").glob("snapshot-*")
        return max((it.stat().st_size >> 20 for it in files), default=0)

    def studio(self) -> None:
        """Three grantors, the share `show` on the peer `owner`, and the device `reader`."""
        self.group(["owner"])
        self.write("show", {"a": b"a"})
        self.shared("owner", "show")

    def join_many(self, count: int) -> list[str]:
        """Members of the team `farm`, by their homes."""
        self.ok("admin", "team", "add", "farm")
        invitation = self.ok("admin", "invite", "--team", "farm", "--uses", count)
        names = [f"farm-{n + 1}" for n in range(count)]
        together(lambda name: self.ok(name, "join", input=invitation), names, 8)
        return names

    def serve_many(self, count: int) -> list[str]:
        """Idle peers. Each is held to one core, which keeps its threads few."""
        names, cores = self.join_many(count), sorted(os.sched_getaffinity(0))
        for n, name in enumerate(names):
            self.prefix[name] = ["taskset", "-c", str(cores[n % len(cores)])]
        together(self.serve, names, 8)
        time.sleep(3)
        return names

    def packets(self) -> list[int]:
        """What each grantor's card has carried, in and out."""
        cards = (
            json.loads(system("ip", "-s", "-j", "link", "show", f"to-{it}"))[0] for it in GRANTORS
        )
        return [it["stats64"]["rx"]["packets"] + it["stats64"]["tx"]["packets"] for it in cards]

    def add_paths(self, mib: int, keep: bool = True) -> None:
        """Grants with long lists of paths: the quickest way to a ledger, or a log, of that size."""

        def grant(_: int) -> None:
            names = (hashlib.sha512(os.urandom(8)).hexdigest()[:108] for _ in range(4000))
            paths = self.root / f"paths-{os.urandom(8).hex()}"
            paths.write_text("".join(f"out/{it.translate(LETTERS)}\n" for it in names))
            cap = self.ok(
                "owner", "grant", "show", "--to", "reader", "--writes", 1, "--paths-from", paths
            )
            paths.unlink()
            if not keep:
                self.ok("owner", "revoke", cap)

        together(grant, range(mib * 7 // 3), 4)


def main(trial) -> None:
    """`trial(site, control)` returns whether the result is right, and what it saw."""
    play(lambda program, top: trial(Machines(program, top), CONTROL))
