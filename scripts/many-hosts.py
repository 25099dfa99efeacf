#!/usr/bin/env python3
"""Plays a scenario for many machines on this one, with a network namespace for each.

Needs root, iproute2, Python 3.11 and `cargo build --release --workspace --bins --examples`. No
packet leaves the namespaces. It exits as `countdown-lab merge` does.
"""

import argparse
import fcntl
import itertools
import math
import os
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from subprocess import Popen
from typing import NamedTuple

import tomllib

ROUTER = "10.9.255.254"
MTU = 60_000
LISTENING_PORTS = "1-16383"
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


class BadInput(Exception):
    """Nothing has been played."""


class Roles(NamedTuple):
    """The addresses of the machines that have a limit on packets."""

    grantors: list[str]
    servers: list[str]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("scenario")
    add("--out", type=Path, required=True, help="for summaries, logs and the report")
    add("--faults", help="cuts and crashes to apply, as the lab's --faults lists them")
    add("--seed", help="instead of the scenario's own")
    add("--scale", help="as for the lab")
    add("--fsync-ms", help="instead of the scenario's own")
    add("--pass", dest="settings", action="append", default=[], help="as for the lab")
    add("--control", action="store_true", help="also play against plain range servers")
    add("--packets", type=int, help="that a grantor or a merger passes in a second [default: any]")
    add("--weight", type=int, default=1, help="how many of those a device's packet stands for")
    add("--delay-us", type=int, default=500, help="that each takes on top [default: 500]")
    add("--lead", type=int, default=20, help="seconds for set-up [default: 20]")
    add("--programs", type=Path, default=Path(__file__).resolve().parent.parent / "target/release")
    add("--inside", action="store_true", help=argparse.SUPPRESS)
    return parser.parse_args()


def ip(*commands: str, inside: tuple[str, ...] = ()) -> None:
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def address_of(index: int) -> str:
    return f"10.9.{index // 250}.{index % 250 + 1}"


def open_tun(name: str) -> int:
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN_NO_PI))
    return device


def start_tunnel(devices: list[str], args: argparse.Namespace, grantors: list[str]) -> Popen:
    """A grantor's card, or without `grantors` the cards of all mergers."""
    ends = [open_tun(name) for name in devices]
    numbers = [args.packets, args.delay_us, args.weight if grantors else 1]
    command = [args.programs / "examples/tunnel", *map(str, numbers), *grantors]
    tunnel = Popen(command, stdin=ends[0], stdout=ends[1])
    for end in ends:
        os.close(end)
    return tunnel


def packets_on(device: str) -> int:
    for line in Path("/proc/net/dev").read_text().splitlines():
        name, *counts = line.split()
        if name == f"{device}:":
            return int(counts[1]) + int(counts[9])
    return 0


class Host:
    """One machine: a namespace, its cable to the router, and its lab."""

    cables = itertools.count()

    def __init__(self, index: int, cores: set[int], roles: Roles, args: argparse.Namespace):
        self.index, self.cores, self.roles, self.args = index, cores, roles, args
        self.address = address_of(index)

    def power_on(self, command: list[str]) -> None:
        # When the first process of a PID namespace dies, so does every other in it.
        isolate = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        wait_for_cable = ["sh", "-c", 'echo; read _; "$@" >&2; echo $?', "-"]
        pin = ["taskset", "-c", ",".join(map(str, self.cores))]
        with (self.args.out / f"machine-{self.index}.log").open("a") as log:
            self.lab = Popen(
                [*isolate, *wait_for_cable, *pin, *command, "--index", str(self.index)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                bufsize=0,
            )
        self.lab.stdout.readline()
        self.plug_in()
        self.lab.stdin.write(b"\n")

    def plug_in(self) -> None:
        number, self.tunnel = next(self.cables), None
        self.cable, card = f"cable{number}", f"card{number}"
        inside = ("nsenter", "--net", "--target", str(self.lab.pid))
        if self.address in self.roles.grantors and self.args.packets:
            self.tunnel = start_tunnel([card, self.cable], self.args, self.roles.grantors)
        else:
            ip(f"link add {self.cable} type veth peer name {card}")
        ip(
            f"link set {card} netns {self.lab.pid}",
            f"link set {self.cable} mtu {MTU} txqueuelen 16384 up",
            f"route add {self.address} dev {self.cable}",
        )
        ip(
            "link set lo up",
            f"address add {self.address} dev {card}",
            f"link set {card} mtu {MTU} txqueuelen 16384 up",
            f"route add default via {ROUTER} dev {card} onlink",
            inside=inside,
        )
        if self.address in self.roles.servers and self.args.packets:
            self.route_through_mergers_cards(inside)

    def route_through_mergers_cards(self, inside: tuple[str, ...]) -> None:
        """Serving peers talk to each other only to merge. That includes those on this machine."""
        accept_local = "echo 1 >/proc/sys/net/ipv4/conf/all/accept_local"
        subprocess.run([*inside, "sh", "-c", accept_local], check=True)
        ip(
            f"rule add pref 1 iif lo to {self.address} lookup main",
            "rule add pref 2 lookup local",
            "rule del pref 0",
            inside=inside,
        )
        # The cuts' rules come first.
        rule = f"rule add pref 32000 iif {self.cable} ipproto tcp"
        for server in self.roles.servers:
            ip(
                f"{rule} to {server} dport {LISTENING_PORTS} lookup 1",
                f"{rule} to {server} sport {LISTENING_PORTS} lookup 2",
            )

    def power_off(self) -> None:
        """The cable goes first, so that nobody hears its connections close."""
        ip(f"link set {self.cable} down")
        for process in filter(None, [self.lab, self.tunnel]):
            process.send_signal(signal.SIGKILL)
            process.wait()


def listed(names: str | list[str]) -> list[str]:
    return [names] if isinstance(names, str) else names


def find_hosts(targets: str | list[str], hosts: list[Host], groups: list[str]) -> list[Host]:
    found = []
    for target in listed(targets):
        kind, _, number = target.rpartition("-")
        count = {"machine": len(hosts), "grantor": groups.count("grantors")}.get(kind, 0)
        if number.isdecimal() and int(number) < count:
            found.append(hosts[int(number)])
        elif target == "all" or target in groups:
            found += [
                it for it, group in zip(hosts, groups, strict=True) if target in ("all", group)
            ]
        else:
            raise BadInput(f"{target!r} is not a machine, a grantor or a group of machines")
    return found


def steps_of(
    fault: dict, find: Callable[..., list[Host]], command: list[str]
) -> list[tuple[float, Callable[[], None]]]:
    """When to do and undo `fault`."""
    if fault.get("do") not in ("cut", "crash") or {"target", "at_s", "for_s"} - fault.keys():
        raise BadInput(f"{fault} is not a `cut` or `crash` with `target`, `at_s` and `for_s`")
    targets, start, end = find(fault["target"]), fault["at_s"], fault["at_s"] + fault["for_s"]
    if fault["do"] == "crash":
        off = [(start, host.power_off) for host in targets]
        return off + [(end, partial(host.power_on, command)) for host in targets]
    others = [host for host in find(fault.get("from", "all")) if host not in targets]
    pairs = [(other.address, one.address) for one in targets for other in others]
    if not fault.get("one_way"):
        pairs += [pair[::-1] for pair in pairs]
    rules = [f"from {source} to {destination} blackhole" for source, destination in pairs]
    return [
        (at, partial(ip, *(f"rule {verb} pref 100 {rule}" for rule in rules)))
        for at, verb in [(start, "add"), (end, "del")]
    ]


def play(args: argparse.Namespace, scratch: str) -> int:
    lab, story = str(args.programs / "countdown-lab"), [args.scenario, "--size", "full"]
    story += ["--seed", args.seed] if args.seed else []
    story += ["--scale", args.scale] if args.scale else []
    story += ["--fsync-ms", args.fsync_ms] if args.fsync_ms else []
    story += [f"--pass={setting}" for setting in args.settings]
    story += ["--faults", args.faults] if args.faults else []
    plan = subprocess.run([lab, "plan", *story], stdout=subprocess.PIPE, text=True)
    if plan.returncode != 0:
        return plan.returncode
    machines = [line.split() for line in plan.stdout.splitlines() if line.split()[0].isdigit()]
    groups, cores = [line[-1] for line in machines], itertools.cycle(os.sched_getaffinity(0))
    scenario = tomllib.loads(Path(args.scenario).read_text())
    serving = {group for files in scenario["files"] for group in listed(files["on"])}
    roles = Roles(
        [address_of(index) for index, group in enumerate(groups) if group == "grantors"],
        [address_of(index) for index, group in enumerate(groups) if group in serving],
    )
    hosts = [
        Host(index, set(itertools.islice(cores, int(line[1]))), roles, args)
        for index, line in enumerate(machines)
    ]
    start = int(time.time()) + args.lead
    command = [lab, "run", *story, "--start", str(start), "--out", str(args.out)]
    command += ["--scratch", scratch, "--hosts", ",".join(host.address for host in hosts)]
    command += ["--control"] if args.control else []

    faults = tomllib.loads(Path(args.faults).read_text())["faults"] if args.faults else []
    find = partial(find_hosts, hosts=hosts, groups=groups)
    steps = [
        (at, step, fault["error_ms"] / 1e3)
        for fault in faults
        for at, step in steps_of(fault, find, command)
    ]
    span, counts = (scenario.get("warmup_s", 0), scenario["duration_s"]), []
    if args.packets and not faults:

        def count() -> None:
            cables = [it.cable for it in find("grantors")]
            counts.append([packets_on(device) for device in [*cables, "mergers1"]])

        steps += [(at, count, math.inf) for at in span]

    if args.packets:
        start_tunnel(["mergers1", "mergers2"], args, [])
        for table in (1, 2):
            ip(
                f"link set mergers{table} mtu {MTU} txqueuelen 16384 up",
                f"route add default dev mergers{table} table {table}",
            )
    for host in hosts:
        host.power_on(command)
    overdue = []
    for at, step, error in sorted(steps, key=lambda step: step[0]):
        time.sleep(max(0, start + at - time.time()))
        step()
        if (took := time.time() - start - at) > error:
            overdue.append(f"the step at {at} s was {took * 1e3:.0f} ms late")
    failed = [host.index for host in hosts if host.lab.stdout.readline().strip() != b"0"]
    if counts:
        *rates, merged = [
            (after - before) // int(span[1] - span[0])
            for before, after in zip(*counts, strict=True)
        ]
        print(f"packets a second at each grantor: {rates}; at all mergers: {merged}", flush=True)
    if failed:
        print(f"error: the lab failed on machines {failed}; see {args.out}", file=sys.stderr)
        return 2
    summaries = [str(args.out / f"summary-{host.index}.bin") for host in hosts]
    merged = subprocess.run([lab, "merge", *story, *summaries, "--out", str(args.out)])
    if overdue:
        why = "; ".join(overdue)
        print(f"error: the report is void, as {why}; raise error_ms", file=sys.stderr)
        return 2
    return merged.returncode


def main() -> int:
    args = parse_arguments()
    if not args.inside:
        isolate = ["--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", ["unshare", *isolate, sys.executable, *sys.argv, "--inside"])
    args.out.mkdir(parents=True, exist_ok=True)
    ip("link set lo up", f"address add {ROUTER} dev lo")
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    try:
        with tempfile.TemporaryDirectory() as scratch:
            return play(args, scratch)
    except (BadInput, OSError, tomllib.TOMLDecodeError, subprocess.CalledProcessError) as error:
        print(f"error: {error}", file=sys.stderr)
    return 2


if __name__ == "__main__":
    sys.exit(main())
