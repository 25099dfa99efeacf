"""Real processes, each with an address of its own, and the record of what was done to them."""

import json
import os
import shutil
import signal
import subprocess
import time
from http.client import HTTPConnection, HTTPException
from itertools import count, cycle, product
from pathlib import Path

import sites

COPIES = 4
# The others are on-demand mirrors. The file does not fit their caches, so they never stop missing.
PEERS = COPIES + 2
CACHE_BYTES = 1 << 20
AGENTS = ["agent-1", "agent-2"]
FILE_BYTES = 4 << 20
PATIENCE_S = 90
METRICS_PORT = 7401
FIREWALL = """
table ip audit {
    set cuts { type ipv4_addr . ipv4_addr; }
    chain input { type filter hook input priority 0; ip saddr . ip daddr @cuts drop; }
}
"""


class Stalled(Exception):
    """Something that should work in the end did not."""


def until(what, attempt):
    """Repeats `attempt` until it returns something, and returns that."""
    deadline = time.monotonic() + PATIENCE_S
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise Stalled(what)
        time.sleep(0.1)
    return result


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Node:
    """A device, and its process if it is a grantor or a peer."""

    def __init__(self, cluster, name):
        self.cluster, self.name, self.site = cluster, name, next(cluster.next_site)
        self.ip = cluster.new_ip(self.site)
        self.home, self.runtime = cluster.folder / name, cluster.folder / "runtime" / name
        self.process, self.role, self.log = None, [], cluster.folder / f"{name}.log"
        self.lies, self.is_hidden, self.is_paused = "", False, False
        self.binary = cluster.binary
        self.key = self.must("id")["key"]

    @property
    def endpoint(self):
        return f"{self.key}@{self.ip}:7400"

    def spawn(self, words, ip, **streams):
        command = [self.binary, "--json", "--home", self.home, "--dial-from", ip, *words]
        return self.launch(command, **streams)

    def launch(self, command: list, **streams) -> subprocess.Popen:
        environment = os.environ | {"COUNTDOWN_RUNTIME_DIR": str(self.runtime)}
        environment |= {"TOKIO_WORKER_THREADS": "2"}
        environment |= {"COUNTDOWN_MERGERS": "always"} if self.cluster.is_merging else {}
        # A paused process in the shell's group would be hung up on when that shell exits.
        words = list(map(str, command))
        return subprocess.Popen(
            words, env=environment, text=True, start_new_session=True, **streams
        )

    def call(self, *words):
        """Runs a command. Returns its first line of output, if any, and when that came."""
        with open(self.cluster.folder / "commands.log", "a") as log:
            ip = self.cluster.console_ip
            with self.spawn(words, ip, stdout=subprocess.PIPE, stderr=log) as process:
                line, when = process.stdout.readline(), time.monotonic_ns()
                process.stdout.read()
        return json.loads(line) if line else None, when

    def must(self, *words):
        return until(f"{self.name}: {' '.join(map(str, words))}", lambda: self.call(*words)[0])

    def figure(self, name: str) -> int:
        """One of the process's metrics, or 0 if it does not answer."""
        connection = HTTPConnection(self.ip, METRICS_PORT, timeout=2)
        try:
            connection.request("GET", "/metrics")
            lines = connection.getresponse().read().decode().splitlines()
        except (OSError, HTTPException):
            lines = []
        connection.close()
        return sum(int(line.split()[1]) for line in lines if line.startswith(f"countdown_{name} "))

    def start(self):
        """Starts the process, or wakes it."""
        if self.process:
            if self.is_paused:
                self.cluster.note("wake", node=self.name)
            self.is_paused = False
            return self.process.send_signal(signal.SIGCONT)
        self.is_paused = False
        self.cluster.note("start", node=self.name, ip=self.ip)
        with open(self.log, "a") as log:
            if self.lies:
                self.process = self.lie(self.lies, f"{self.ip}:7400", CACHE_BYTES)
                return
            words = [*self.role, "--listen", f"{self.ip}:7400"]
            if self.is_hidden:
                # A peer that listens on loopback uses no relay. Nothing listens at port 1.
                words[-1:] = ["0.0.0.0:0", "--advertise", f"{self.ip}:1"]
            words += ["--metrics", f"{self.ip}:{METRICS_PORT}"]
            self.process = self.spawn(words, self.ip, stdout=log, stderr=log)

    def lie(self, how: str, *words: object) -> subprocess.Popen:
        """Starts the `liar` program with this device's key."""
        command = [self.cluster.examples / "liar", how, self.home, *words]
        path = self.cluster.folder / f"liar-{how}-{self.name}.jsonl"
        with open(path, "a") as record, open(self.log, "a") as log:
            return self.launch(command, stdout=record, stderr=log)

    def cache_files(self) -> list[Path]:
        return list(self.home.glob("fetched/*"))

    def pause(self):
        if self.process:
            self.cluster.note("pause", node=self.name)
            self.process.send_signal(signal.SIGSTOP)
            self.is_paused = True

    def kill(self):
        if self.process:
            if (code := self.process.poll()) is not None:
                self.cluster.note("crash", node=self.name, code=code)
            self.cluster.note("kill", node=self.name)
            self.process.kill()
            self.process.wait()
            self.process = None

    def terminate(self):
        self.cluster.note("terminate", node=self.name)
        self.process.terminate()
        until(f"{self.name} to stop", lambda: self.process.poll() is not None)
        self.process = None

    def power_off(self):
        self.kill()
        shutil.rmtree(self.runtime, ignore_errors=True)
        self.cluster.note("power_off", node=self.name)

    def back_up(self):
        """Copies the home of a grantor, which stops meanwhile."""
        self.kill()
        copy = self.home.with_suffix(".old")
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(self.home, copy)
        self.start()

    def put_back_old_disk(self):
        shutil.rmtree(self.home)
        shutil.copytree(self.home.with_suffix(".old"), self.home)
        self.cluster.note("old_disk", node=self.name)

    def empty_disk(self):
        shutil.rmtree(self.home / "grantor")
        self.cluster.note("empty_disk", node=self.name)


class Cluster:
    def __init__(self, folder, binary, examples, congestion=None):
        self.folder, self.binary, self.examples = folder, binary, examples
        self.events = (folder / "events.jsonl").open("ab", buffering=0)
        self.numbers, self.console_ip = count(10), "127.0.0.2"
        self.readers_ip, self.next_site = "127.0.0.1", cycle(range(sites.SITES))
        self.grantors, self.peers, self.agents, self.readers = [], [], {}, {}
        self.copies, self.caches, self.root, self.is_merging = [], [], None, False
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.sites = congestion and sites.Sites(folder, congestion)
        if self.sites:
            self.console_ip, self.readers_ip = sites.CONSOLE_IP, sites.READERS_IP
        nft(FIREWALL)
        self.admin = Node(self, "admin")

    def note(self, kind, **fields):
        line = json.dumps({"kind": kind, "at": time.monotonic_ns(), **fields})
        self.events.write(f"{line}\n".encode())

    def new_ip(self, site: int) -> str:
        if self.sites:
            return self.sites.add_address(f"10.99.{site}.{next(self.numbers)}")
        return "127.1.{}.{}".format(*divmod(next(self.numbers), 256))

    def new_grantor(self):
        node = Node(self, f"grantor-{next(self.numbers)}")
        node.role = ["grantor", "run", "--founder", self.admin.key]
        node.start()
        return node

    def admit(self, name, *options):
        node, invitation = Node(self, name), self.folder / "invitation"
        invitation.write_text(self.admin.must("invite", name, *options)["invitation"])
        node.must("join", invitation)
        return node

    def found(self, size, content):
        """Starts a group, peers that all serve one file, and a reader for each agent."""
        self.grantors = [self.new_grantor() for _ in range(size)]
        self.admin.must("grantor", "init", *[node.endpoint for node in self.grantors])
        self.peers = [self.admin] + [self.admit(f"peer-{n}") for n in range(1, PEERS)]
        self.copies, self.caches = self.peers[:COPIES], self.peers[COPIES:]
        for peer in self.peers:
            peer.role = ["serve", "--cache-size", CACHE_BYTES]
            peer.start()
        (self.folder / "reel").mkdir()
        (self.folder / "reel/plate").write_bytes(content)
        self.root = self.admin.must("share", self.folder / "reel", "--name", "reel")["version"]
        self.heal()
        self.add_mirrors("reel")
        for name in AGENTS:
            agent = self.agents[name] = self.admit(name)
            words = [self.examples / "record-reads", agent.home, "plate"]
            words += [peer.endpoint for peer in self.peers]
            with open(self.folder / f"{name}.jsonl", "w") as record:
                self.readers[name] = subprocess.Popen(
                    words, stdin=subprocess.PIPE, stdout=record, bufsize=0
                )

    def add_mirrors(self, share: str) -> None:
        self.admin.must("mirror", "add", share, "--to", *[peer.name for peer in self.copies[1:]])
        for cache in self.caches:
            self.appoint(cache, share)

    def appoint(self, cache: Node, share: str) -> None:
        self.note("appoint", node=cache.name, share=share)
        self.admin.must("mirror", "add", share, "--on-demand", "--to", cache.name)

    def cut(self, *pairs_of_sides, both_ways=True):
        """For each pair of lists of addresses, drops what the first sends to the second."""
        links = {link for one, other in pairs_of_sides for link in product(one, other)}
        links |= {(b, a) for a, b in links if both_ways}
        elements = ", ".join(f"{a} . {b}" for a, b in links if a != b)
        self.note("cut", links=sorted(links))
        nft(f"add element ip audit cuts {{ {elements} }}")

    def reconnect(self):
        nft("flush set ip audit cuts")
        self.note("reconnect")

    def leader(self):
        def find():
            status = self.admin.call("status")[0] or {}
            return next((node for node in self.grantors if node.key == status.get("leader")), None)

        return until("a leader", find)

    def heal(self):
        """Ends every fault, and waits until every grantor votes and every peer serves."""

        def is_well():
            for node in self.grantors + self.peers:
                if node.process and node.process.poll() is not None:
                    node.kill()
                node.start()
            status = self.admin.call("status")[0] or {"grantors": [], "peers": []}
            states = [row["state"] for row in status["grantors"] + status["peers"]]
            wanted = ["leader"] + ["follower"] * (len(self.grantors) - 1) + ["serving"] * PEERS
            (self.folder / "status.json").write_text(json.dumps(status, indent=1))
            return sorted(states) == sorted(wanted)

        self.reconnect()
        began = time.monotonic()
        until("a whole group after the faults; see status.json", is_well)
        self.note("healed", seconds=time.monotonic() - began)

    def restart_grantors(self, merging: bool) -> None:
        """The new leader has seen no merger fail, so it may appoint any peer."""
        self.is_merging = merging
        for node in self.grantors:
            node.kill()
        self.heal()

    def restart_peers(self, peers: list[Node], lies: str = "", hidden: bool = False) -> None:
        """`lies` is what the peers are to lie about: `frames` or `bytes`."""
        for peer in peers:
            peer.terminate()
            peer.lies, peer.is_hidden = lies, hidden
            peer.start()
        self.heal()

    def stop_readers(self):
        for name, reader in self.readers.items():
            reader.stdin.close()
            try:
                self.note("reader_ended", node=name, code=reader.wait(PATIENCE_S))
            except subprocess.TimeoutExpired:
                self.note("reader_ended", node=name, code="still reading")
                reader.kill()
