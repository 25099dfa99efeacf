#!/usr/bin/env python3
"""Times laptops behind nftables routers, and relays. Everything runs in namespaces of its own.

cargo build --release -p countdown -p countdown-relay --bins --example time-relay
python3 scripts/bench relays target/release SUITE...
"""

import argparse
import collections
import fcntl
import json
import os
import select
import signal
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

STUDIO = "198.51.100.2"
ONE_WAY_S = 0.02
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
ROUTER = """table ip home {
  chain post { type nat hook postrouting priority 100; oifname wan masquerade %s; }
  chain inp { type filter hook input priority 0; %s }
  chain thru { type filter hook forward priority 0; %s iifname wan ct state new drop; }
}"""
SILENT = "iifname wan ct state new drop;"
KINDS = {
    "home": ("", SILENT, ""),
    "no-udp": ("", SILENT, "meta l4proto udp drop;"),
    "symmetric": ("fully-random", SILENT, ""),
    "answering": ("", "", ""),
}


class Host:
    """A network namespace, or else the backbone's."""

    def __init__(self, own: bool = True) -> None:
        self.pid = os.getpid()
        if own:
            holder = start(["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"])
            first_line(holder)
            self.pid = holder.pid
        self.enter = ["nsenter", "--net", "--target", str(self.pid)]
        self.sh("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")

    def sh(self, script: str) -> str:
        return subprocess.check_output([*self.enter, "sh", "-ec", script], text=True)


class World:
    """A studio and some homes, any two of them 40 ms apart."""

    def __init__(self, programs: Path, folder: Path) -> None:
        self.countdown = str(programs / "countdown")
        self.example = str(programs / "examples/time-relay")
        self.folder, self.backbone, self.sites = folder, Host(own=False), 0
        self.studio = Host()
        self.connect(self.studio, "198.51.100")

    def connect(self, router: Host, network: str) -> None:
        self.sites += 1
        link = f"site{self.sites}"
        self.backbone.sh(f"""ip link add name {link} type veth peer name wan netns {router.pid}
            ip address add {network}.1/24 dev {link}; ip link set {link} up
            ip rule add iif {link} table 9""")
        router.sh(f"""ip address add {network}.2/24 dev wan; ip link set wan up
            ip route add default via {network}.1""")

    def router(self, kind: str) -> Host:
        router = Host()
        self.connect(router, f"198.18.{self.sites}")
        router.sh(f"nft -f - <<'END'\n{ROUTER % KINDS[kind]}\nEND")
        return router

    def laptop(self, kind: str) -> tuple[Host, Host]:
        host, router = Host(), self.router(kind)
        plug(host, router, 1)
        return host, router

    def up(self, ip: str, relays: int) -> dict[str, int]:
        """Gives each node's process."""
        line = f"up {self.folder} --peers 0 --agents 6 --relays {relays} --ip {ip}"
        first_line(start(self.command(self.studio, "admin", line)))
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        return {node["name"]: node["pid"] for node in nodes}

    def command(self, host: Host, device: str, line: str) -> list[str]:
        return [*host.enter, self.countdown, "--home", str(self.folder / device), *line.split()]

    def run(self, host: Host, device: str, line: str) -> str:
        command = self.command(host, device, line)
        return subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL).strip()

    def serve(self, host: Host, device: str, mib: int) -> str:
        """Gives a capability of agent-6 for a file of that size."""
        first_line(start(self.command(host, device, "serve")))
        work = self.folder / f"work-{device}"
        work.mkdir()
        (work / "plate").write_bytes(os.urandom(mib << 20))
        for number in range(20):
            (work / f"small-{number}").write_text(str(number))
        self.run(host, device, f"share {work} --name {work.name}")
        return self.run(host, device, f"grant {work.name} --to agent-6 --reads 1000000")


def start(command: list[str]) -> "subprocess.Popen[str]":
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)


def first_line(process: "subprocess.Popen[str]") -> str:
    assert process.stdout
    return process.stdout.readline().strip()


def plug(host: Host, router: Host, number: int) -> None:
    router.sh(f"""ip link add name lan{number} type veth peer name eth{number} netns {host.pid}
        ip address add 192.168.{number}.1/24 dev lan{number}; ip link set lan{number} up""")
    host.sh(f"""ip link delete eth{number - 1} 2>/dev/null || true
        ip address add 192.168.{number}.2/24 dev eth{number}; ip link set eth{number} up
        ip route add default via 192.168.{number}.1""")


def delay_packets() -> None:
    """Has every packet that crosses the backbone wait in a TUN device."""
    tun = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"slow", IFF_TUN_NO_PI))
    Host(own=False).sh("""ip link set slow txqueuelen 10000 up
        ip route add default dev slow table 9; ip route add blackhole default
        for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 > $path; done""")
    if os.fork():
        return
    waiting: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        wait = max(0, waiting[0][0] - time.monotonic()) if waiting else None
        if select.select([tun], [], [], wait)[0]:
            waiting.append((time.monotonic() + ONE_WAY_S, os.read(tun, 2000)))
        while waiting and waiting[0][0] <= time.monotonic():
            os.write(tun, waiting.popleft()[1])


def spread(values: list[float]) -> str:
    return f"median {statistics.median(values):.0f}, {min(values):.0f} to {max(values):.0f}"


def pairs(world: World) -> None:
    """A new process dials a laptop, 100 times for each pair of routers."""
    world.up(STUDIO, 1)

    def time_pair(agent: int, kinds: tuple[str, str], hosts: list[Host]) -> None:
        (near, far), (reader, artist) = kinds, hosts
        world.serve(artist, f"agent-{agent}", 1)
        devices: list[Any] = json.loads(world.run(world.studio, "admin", "devices --json"))
        peer = next(f"{it['id']}@{it['ways']}" for it in devices if it["name"] == f"agent-{agent}")
        dial = [*reader.enter, world.example, "dial", str(world.folder / "agent-6"), peer]
        # A pair that cannot meet tries for seconds, and the next need not wait for that.
        dials = [(start(dial), time.sleep(0.4))[0] for _ in range(100)]
        times = [first_line(process).split() for process in dials]
        direct = [float(late) for _, late in times if late != "never"]
        print(
            f"{near or 'the studio'} to {far}: first byte in ms:",
            f"{spread([float(first) for first, _ in times])}; {len(direct)} of 100 direct",
            f"at {spread(direct)}" if direct else "",
        )

    cases = [("home", "home"), ("no-udp", "home"), ("", "symmetric")]
    cases += [("home", "symmetric"), ("answering", "answering")]
    hosts = [[world.laptop(kind)[0] if kind else world.studio for kind in it] for it in cases]
    with ThreadPoolExecutor() as pool:
        list(pool.map(time_pair, range(1, 6), cases, hosts))


def uplink(world: World) -> None:
    """`get` of 96 MiB, through an uplink of 50 Mbit/s."""
    world.up(STUDIO, 1)
    for agent, kind, path in [(1, "home", "direct"), (2, "symmetric", "relayed")]:
        (artist, router), reader = world.laptop(kind), world.laptop("home")[0]
        cap = world.serve(artist, f"agent-{agent}", 96)
        router.sh("tc qdisc add dev wan root tbf rate 50mbit burst 32k latency 50ms")
        for turn in range(3):
            began = time.monotonic()
            world.run(reader, "agent-6", f"get {cap} {world.folder}/{path}-{turn}")
            mbit_s = (96 << 20) * 8e-6 / (time.monotonic() - began)
            time.sleep(0.5)
            served = json.loads(world.run(reader, "agent-6", f"show {cap} --json"))["served"]
            print(f"{path}: {mbit_s:.1f} Mbit/s, {mbit_s * 2:.0f}% of the link; {served} units")


def roaming(world: World) -> None:
    """The time from a change at the laptop to a running gateway's next small read."""
    world.up(STUDIO, 1)
    (artist, router), reader = world.laptop("home"), world.laptop("home")[0]
    cap = world.serve(artist, "agent-1", 1)
    url = first_line(start(world.command(reader, "agent-6", f"gateway {cap}")))

    uncached = (f"{url}small-{number}" for number in range(20))

    def resumed_after() -> float:
        began = time.monotonic()
        reader.sh(f"until curl -qfs --noproxy '*' -o /dev/null {next(uncached)}; do :; done")
        took = time.monotonic() - began
        time.sleep(2)
        return took

    resumed_after()
    for number in range(2, 7):
        router = world.router("home")
        plug(artist, router, number)
        print(f"another network: {resumed_after():.2f} s")
        network = f"198.18.{world.sites - 1}"
        time.sleep(number * 1.3)
        router.sh(f"""ip address flush dev wan; ip address add {network}.3/24 dev wan
            ip route add default via {network}.1""")
        print(f"a silent change of address: {resumed_after():.2f} s")


def idle(world: World) -> None:
    """The IP packets of an idle `serve`, both ways, for 60 s."""
    world.up(STUDIO, 1)
    artist, _ = world.laptop("home")
    world.serve(artist, "agent-1", 1)
    relay = json.loads(world.run(artist, "agent-1", "status --json"))["relays"][0]["address"]
    port = relay.rpartition(":")[2]
    time.sleep(10)
    artist.sh(f"""nft -f - <<'END'
        table ip count {{ counter relay {{}}; counter rest {{}}
          chain inp {{ type filter hook input priority 0
            tcp sport {port} counter name relay accept; counter name rest; }}
          chain out {{ type filter hook output priority 0
            tcp dport {port} counter name relay accept; counter name rest; }}
        }}\nEND""")
    time.sleep(60)
    for row in json.loads(artist.sh("nft --json list counters"))["nftables"][1:]:
        print(f"{row['counter']['name']}: {row['counter']['bytes'] / 60:.0f} B/s")


def core(world: World) -> None:
    """A relay on one core, with eight calls on loopback."""
    relay = world.up("127.0.0.1", 1)["relay-1"]
    os.kill(relay, signal.SIGKILL)
    time.sleep(0.5)
    pinned = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))]
    first_line(start([*pinned, *world.command(world.studio, "relay-1", "relay")]))
    pour = [*world.studio.enter, world.example, "pour", str(world.folder / "agent-1"), "8", "3"]
    print([round(int(first_line(start(pour))) / 3e6) for _ in range(3)], "MB/s")


def crowd(world: World) -> None:
    """30,000 devices stand by at four relays on loopback. One relay is killed, and one paused."""
    nodes, each = world.up("127.0.0.1", 4), 3_750
    relays = [pid for name, pid in nodes.items() if name.startswith("relay")]
    admit = [*world.studio.enter, world.example, "crowd", str(world.folder / "admin"), str(each)]
    crowds = [start([*admit, f"127.0.1.{number}"]) for number in range(1, 9)]

    def await_all(since: float) -> None:
        for process in crowds:
            while True:
                standing, at = first_line(process).split()
                if int(standing) == each and float(at) > since:
                    break

    def mib(pids: list[int]) -> float:
        pages = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
        return pages * os.sysconf("SC_PAGE_SIZE") / (1 << 20)

    await_all(0)
    time.sleep(20)
    device_kib = mib([process.pid for process in crowds]) * 1024 / 30_000
    print(f"the relays' processes: {mib(relays):.0f} MiB; each device: {device_kib:.0f} KiB")
    began = time.time()
    os.kill(relays[0], signal.SIGKILL)
    await_all(began)
    print(f"killed: all stand by again after {time.time() - began:.1f} s")
    time.sleep(10)
    began = time.time()
    os.kill(relays[1], signal.SIGSTOP)
    while sum(len(os.listdir(f"/proc/{pid}/fd")) for pid in relays[2:]) < 30_000:
        time.sleep(0.05)
    print(f"paused: the others have 30,000 sockets after {time.time() - began:.1f} s")


SUITES = {suite.__name__: suite for suite in (pairs, uplink, roaming, idle, core, crowd)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=Path)
    parser.add_argument("suites", nargs="+", choices=SUITES)
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        os.environ["PATH"] += ":/usr/sbin:/sbin"
        os.environ["COUNTDOWN_RUNTIME_DIR"] = str(options.inside / "runtime")
        delay_packets()
        SUITES[options.suites[0]](World(options.programs.resolve(), options.inside))
        return
    # Every process of a suite ends with the first of its process namespace.
    unshare = [
        "unshare",
        "--map-root-user",
        "--net",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
    ]
    for suite in options.suites:
        with tempfile.TemporaryDirectory() as folder:
            inside = [sys.executable, "-u", __file__, options.programs, suite, "--inside", folder]
            subprocess.run([*unshare, *inside], check=True)


if __name__ == "__main__":
    main()
