"""Real processes in network namespaces joined by one router, and the record of what was done."""

import itertools
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import Future
from pathlib import Path

SIZES = [4096, 70_000, 300_000, 1_500_000]
LIVING, LIVING_SIZES = "n", [4096, 2_200_576, 50_176, 30_720]
FOLDERS = range(5)
HUGE = 10**9
# p0 owns the share. "admin" is its key, used from an address that is never cut off.
MIRRORS = {
    "p0": [0, 1, 2, 3, 4],
    "p1": [0, 1],
    "p2": [1, 2],
    "p3": [2, 3],
    "p4": [3, 4],
    "p5": [4, 0],
    "p6": [0, 1, 2, 3, 4],
    "p7": [0, 1, 2],
}
# With the feature "on-demand" these copy nothing. p6 has too little room for the share, so that it keeps missing.
CACHES = {"p6": "4MiB", "p7": "64MiB"}
GRANTORS = [f"g{i}" for i in range(6)]
AGENTS = [f"a{i}" for i in range(4)]
VICTIMS = [f"v{i}" for i in range(3)]
CROWD = "crowd"
CLIENTS = ["admin", *AGENTS, *VICTIMS, CROWD]
RELAYS = ["r0", "r1"]
HOSTS = [*GRANTORS, *MIRRORS, *RELAYS]
LINK_FAULTS = {
    "cut": "drop",
    "lossy": "numgen random mod 100 < 15 drop",
    "resets": "meta l4proto tcp numgen random mod 100 < 2 reject with tcp reset",
}
METRICS = 7409
PEER_BUGS = ["rest-forever", "long-reserve"]
IP = {name: f"10.19.0.{10 + i}" for i, name in enumerate(HOSTS + CLIENTS)}


def now():
    return time.monotonic_ns() // 1000


def content(seed, folder, file):
    return random.Random(f"{seed}/{folder}/{file}").randbytes(SIZES[file])


def living_content(seed, folder, file, number):
    """As version `number` wrote it, with that number at the start of each KiB."""
    data = bytearray(
        random.Random(f"{seed}/{folder}/{file}/{number}").randbytes(LIVING_SIZES[file])
    )
    for at, byte in enumerate(number.to_bytes(4, "little")):
        data[at::1024] = [byte] * (len(data) // 1024)
    return data


def sh(*args, text=None):
    subprocess.run(args, input=text, text=True, check=True)


class World:
    slow_disks = GRANTORS

    def __init__(self, binary, recorder, out):
        self.binary, self.recorder_path, self.out = binary, recorder, out
        # In memory by default, so that other users of the disk cause no stalls.
        self.data = Path(tempfile.mkdtemp(prefix="cdp-", dir=os.environ.get("SCRATCH", "/dev/shm")))
        self.prefix = f"cdp{os.getpid()}-"
        self.namespaces, self.procs, self.children = [], {}, []
        self.homes = {name: self.data / name for name in IP} | {"p0": self.data / "admin"}
        self.events, self.lock = open(out / "events.jsonl", "w", buffering=1), threading.RLock()
        self.ids, self.waiting, self.cuts = itertools.count(1), {}, Counter()
        self.founder, self.vouch = None, False
        # The patched program runs the liar, and with BUG or SLICE set the grantors too.
        self.liar, self.patched, self.bug = None, os.environ.get("PATCHED"), os.environ.get("BUG")
        self.slice, self.features = os.environ.get("SLICE"), set()
        self.sync_ms = int(os.environ.get("SYNC_MS", 0))
        self.skew = {}
        sh("cc", "-shared", "-fPIC", "-o", out / "skew.so", Path(__file__).with_name("skew.c"))
        self.sync_ms and sh(
            "cc",
            "-shared",
            "-fPIC",
            "-o",
            out / "slow-sync.so",
            Path(__file__).with_name("slow-sync.c"),
        )

    def note(self, event, **fields):
        row = {"event": event, "t": now(), **fields}
        with self.lock:
            self.events.write(json.dumps(row) + "\n")
        return row

    # The network.

    def ns(self, name):
        return self.prefix + ("clients" if name in CLIENTS else name)

    def build_network(self):
        router = self.ns("router")
        for name in ["router", "clients", *HOSTS]:
            sh("ip", "netns", "add", self.ns(name))
            self.namespaces.append(self.ns(name))
        for name in ["clients", *HOSTS]:
            ips = [IP[n] for n in (CLIENTS if name == "clients" else [name])]
            outer = [
                f"link add name to-{name} type veth peer name eth0 netns {self.ns(name)}",
                f"addr add 10.19.0.1/32 dev to-{name}",
                f"link set dev to-{name} up",
            ]
            outer += [f"route add {ip}/32 dev to-{name}" for ip in ips]
            sh("ip", "-n", router, "-batch", "-", text="\n".join(outer))
            inner = [f"addr add {ip}/32 dev eth0" for ip in ips] + [
                "link set dev lo up",
                "link set dev eth0 up",
            ]
            inner += [
                "route add 10.19.0.1/32 dev eth0",
                f"route add 10.19.0.0/24 via 10.19.0.1 src {ips[0]}",
            ]
            sh("ip", "-n", self.ns(name), "-batch", "-", text="\n".join(inner))
        sh("ip", "netns", "exec", router, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
        sets = "".join(f"set {name} {{ type ipv4_addr . ipv4_addr; }}\n" for name in LINK_FAULTS)
        rules = "".join(
            f"ip saddr . ip daddr @{name} {action}\n" for name, action in LINK_FAULTS.items()
        )
        self.nft(
            f"table ip t {{\n{sets}chain f {{\ntype filter hook forward priority 0\n{rules}}}\n}}"
        )
        if "relays" in self.features:
            self.change_cuts(
                [pair for a in CLIENTS[1:] for p in MIRRORS for pair in [(a, p), (p, a)]], 1
            )

    def nft(self, script):
        sh("ip", "netns", "exec", self.ns("router"), "nft", "-f", "-", text=script + "\n")

    def change_cuts(self, pairs, step, kind="cut"):
        """Begins or ends one of LINK_FAULTS for the packets from a to b, for each (a, b)."""
        with self.lock:
            self.cuts.update({(kind, *pair): step for pair in pairs})
            cut = ", ".join(
                f"{IP[a]} . {IP[b]}"
                for (each, a, b), n in self.cuts.items()
                if n > 0 and each == kind
            )
            self.nft(
                f"flush set ip t {kind}" + (f"\nadd element ip t {kind} {{ {cut} }}" if cut else "")
            )

    # Processes.

    def spawn(self, name, *args, **streams):
        env = os.environ | {
            "COUNTDOWN_RUNTIME_DIR": str(self.runtime(name)),
            "TOKIO_WORKER_THREADS": "2",
        }
        process = subprocess.Popen(
            ["ip", "netns", "exec", self.ns(name), *map(str, args)], env=env, text=True, **streams
        )
        self.children.append(process)
        return process

    def clock(self, name):
        """A file with the seconds by which the node's calendar is off. `skew.c` maps it."""
        with self.lock:
            if name not in self.skew:
                self.skew[name] = open(self.data / f"skew-{name}", "w+b", buffering=0)
                self.skew[name].write(bytes(8))
            return self.skew[name]

    def set_clock(self, name, seconds):
        os.pwrite(self.clock(name).fileno(), seconds.to_bytes(8, "little", signed=True), 0)

    def appointment(self, share, name):
        """The arguments of `mirror add`."""
        paths = [f"{'v' if share == LIVING else 'f'}{f}" for f in MIRRORS[name]]
        on_demand = name in CACHES and "on-demand" in self.features
        return [
            "mirror",
            "add",
            share,
            "--to",
            name,
            *["--on-demand"] * on_demand,
            *["--path", *paths] * (len(paths) < len(FOLDERS)),
        ]

    def runtime(self, name):
        return self.data / f"runtime-{name}"

    def cli(self, name, *args, text=None, must=True, limit=40):
        sent = now()
        source = ["--dial-from", IP[name]] if name in CLIENTS else []
        process = self.spawn(
            name,
            self.binary,
            "--home",
            self.homes[name],
            *source,
            *args,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        try:
            out, err = process.communicate(text, timeout=limit)
        except subprocess.TimeoutExpired:
            process.kill()
            out, err = process.communicate()
        if must and process.returncode:
            raise RuntimeError(f"{name} {args}: exit {process.returncode}: {err}")
        shown = "" if args[0] == "invite" else out.strip()[:2000]
        row = self.note(
            "cli",
            by=name,
            args=list(map(str, args)),
            sent=sent,
            code=process.returncode,
            out=shown,
            err=err[-600:],
        )
        return out.strip() if must else row

    def start(self, name):
        if name in GRANTORS:
            args = ["grantor", "run", "--listen", f"{IP[name]}:7400", "--founder", self.founder] + [
                "--vouch",
                "--witness-gone",
            ] * self.vouch
            args += ["--mergers", "always"] * ("mergers" in self.features)
            args += ["--mergers", "pulse"] * ("pulses" in self.features)
        elif name in RELAYS:
            args = ["relay", "--listen", f"{IP[name]}:7402"]
        else:
            args = [
                "serve",
                "--listen",
                f"{IP[name]}:7401",
                "--stats",
                self.out / f"stats-{name}-{now()}.jsonl",
            ]
            args += ["--cache-size", CACHES[name]] if name in CACHES else []
        args += ["--metrics", f"{IP[name]}:{METRICS}"]
        with open(self.out / f"{name}.log", "a") as log:
            print(f"=== start at {now()}", file=log, flush=True)
            program = (
                ["env", "COUNTDOWN_LIE=1", self.patched] if name == self.liar else [self.binary]
            )
            if (
                name in MIRRORS
                if self.bug in PEER_BUGS
                else (self.bug or self.slice) and name in GRANTORS
            ):
                program = [
                    "env",
                    f"COUNTDOWN_BUG={self.bug}",
                    *[f"COUNTDOWN_SLICE={self.slice}"] * bool(self.slice),
                    self.patched,
                ]
            shims = ["slow-sync.so"] * bool(self.sync_ms and name in self.slow_disks) + [
                "skew.so"
            ] * ("clocks" in self.features)
            program = [
                "env",
                f"LD_PRELOAD={' '.join(str(self.out / it) for it in shims)}",
                f"SKEW_FILE={self.clock(name).name}",
                *program,
            ]
            self.procs[name] = process = self.spawn(
                name, *program, "--home", self.homes[name], *args, stdout=log, stderr=log
            )
        process.ended_by_us = False
        self.note("start", node=name)

    def end(self, name, how=signal.SIGKILL):
        process = self.procs[name]
        self.notice_death(name)
        process.ended_by_us = True
        process.send_signal(how)
        try:
            process.wait(15)
        except subprocess.TimeoutExpired:
            self.note("died", node=name, code="ignored SIGTERM for 15 s")
            process.kill()
            process.wait()

    def notice_death(self, name):
        process = self.procs[name]
        if process.poll() is not None and not process.ended_by_us:
            process.ended_by_us = True
            self.note("died", node=name, code=process.returncode)

    def pause(self, name):
        self.procs[name].send_signal(signal.SIGSTOP)
        if self.procs[name].poll() is None:
            os.waitid(os.P_PID, self.procs[name].pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def endpoint(self, name):
        return f"{self.cli(name, 'id').split()[0]}@{IP[name]}:{7400 if name in GRANTORS else 7402 if name in RELAYS else 7401}"

    # The recorder.

    def start_recorder(self):
        self.recorder = self.spawn(
            "admin",
            self.recorder_path,
            self.out / "reads.txt",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self.sending = threading.Lock()
        threading.Thread(target=self.collect, daemon=True).start()

    def collect(self):
        for line in self.recorder.stdout:
            answer = json.loads(line)
            future, call = self.waiting.pop(answer["id"])
            future.set_result(
                answer
                if call["op"] in ("status", "stop", "open", "metric", "newest")
                else self.note("call", **call | answer)
            )
        for future, _ in list(self.waiting.values()):
            future.set_exception(RuntimeError("the recorder ended"))

    def ask(self, by, op, **args):
        future, call = Future(), {"id": next(self.ids), "by": by, "op": op, **args}
        self.waiting[call["id"]] = future, call
        with self.sending:
            print(json.dumps(call), file=self.recorder.stdin, flush=True)
        return future

    def call(self, by, op, **args):
        return self.ask(by, op, **args).result(60)

    def metric(self, node, name):
        return self.ask(
            "admin", "metric", address=f"{IP[node]}:{METRICS}", name=f"countdown_{name}"
        )

    def close(self):
        for process in self.children:
            process.kill()
            process.wait()
        for namespace in self.namespaces:
            sh("ip", "netns", "del", namespace)


def device(peer):
    """A peer's name in the group."""
    return "admin" if peer == "p0" else peer


def endpoint_json(text):
    return dict(zip(["device", "address"], text.split("@", 1)))
