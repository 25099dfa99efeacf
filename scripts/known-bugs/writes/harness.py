"""A local cluster for the scripts in this folder. Each is run as `SCRIPT PATH/TO/countdown [--control]`."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import textwrap
import threading
import time
from pathlib import Path

CONTROL = "--control" in sys.argv
VERBOSE = "-v" in sys.argv


class SetUp(Exception):
    pass


def until(seconds, test):
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def fill(folder, files):
    for name, data in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(data)
    return folder


def places_of(data, top):
    """Every file below `top` that has these bytes."""
    files = (it for it in Path(top).rglob("*") if it.is_file() and it.stat().st_size == len(data))
    return [it for it in files if it.read_bytes() == data]


def need(fact, complaint):
    if not fact:
        raise SetUp(complaint)
    return fact


def why(done):
    return f"exit {done.returncode} {done.stderr.decode(errors='replace').strip()[-200:]!r}"


class Valve:
    """Stands in front of a server. A connection that is made while `rate` is set carries that many bytes a second,
    until `open` is called."""

    def __init__(self, target):
        self.target, self.rate, self.slow_bytes, self.is_open = target, None, 0, False
        self.only_replies = False
        self.server = socket.create_server((target[0], 0))
        self.address = "{}:{}".format(*self.server.getsockname())
        threading.Thread(target=self.accept, daemon=True).start()

    def open(self):
        self.rate, self.is_open = None, True

    def accept(self):
        while True:
            near, _ = self.server.accept()
            with contextlib.suppress(OSError):
                far = socket.create_connection(self.target)
                for way in (near, far, not self.only_replies and self.rate), (far, near, self.rate):
                    threading.Thread(target=self.pump, args=way, daemon=True).start()

    def pump(self, source, sink, rate):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(16384):
                if rate and not self.is_open:
                    time.sleep(len(data) / rate)
                    self.slow_bytes += len(data)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class Studio:
    def __init__(self, binary, top):
        self.binary, self.top, self.homes = binary, top, top / "homes"
        self.started, self.mounts, self.nodes = [], [], {}

    def spawn(self, command, log):
        with open(self.top / f"{log}.log", "ab") as out:
            child = subprocess.Popen(
                [str(it) for it in command], stdout=out, stderr=out, start_new_session=True
            )
        self.started.append(child)
        return child

    def log(self, name):
        return (self.top / f"{name}.log").read_text(errors="replace")

    def up(self, peers):
        ip = f"127.{random.randint(2, 250)}.{random.randint(0, 250)}.1"
        self.ip = ip = getattr(self, "ip", ip)
        (self.top / "up.log").write_bytes(b"")
        self.cluster = self.spawn(
            [
                self.binary,
                "up",
                self.homes,
                "--peers",
                peers,
                "--agents",
                2,
                "--relays",
                0,
                "--ip",
                ip,
            ],
            "up",
        )
        if not until(40, lambda: "ready" in self.log("up")):
            raise SetUp(f"no cluster: {self.log('up')[-200:]}")
        self.nodes = {
            it["name"]: it for it in json.loads((self.homes / "cluster.json").read_text())["nodes"]
        }

    def line(self, device, *args):
        return [self.binary, "--home", str(self.homes / device), *map(str, args)]

    def run(self, device, *args):
        done = subprocess.run(self.line(device, *args), capture_output=True, timeout=110)
        if VERBOSE:
            print(
                f"{device}$",
                *args,
                "->",
                done.returncode,
                done.stdout[:400],
                done.stderr[-500:],
                flush=True,
            )
        return done

    def ok(self, device, *args):
        done = self.run(device, *args)
        if done.returncode:
            raise SetUp(f"`{' '.join(map(str, args[:2]))}` on {device}: {why(done)}")
        return done.stdout.decode().strip()

    def json(self, device, *args):
        return json.loads(self.ok(device, "--json", *args).splitlines()[-1])

    def grant(self, owner, *args, share="show"):
        return self.ok(owner, "grant", share, "--to", "agent-1", "--reads", 100000, *args)

    def cat(self, cap, path):
        return self.run("agent-1", "cat", cap, path)

    def watch(self, device, folder, *args):
        child = self.spawn(
            self.line(device, "share", folder, "--name", "show", "--watch", *args),
            f"watch-{device}",
        )
        if not until(20, lambda: "shared show" in self.log(f"watch-{device}")):
            raise SetUp(f"the watch did not start: {self.log(f'watch-{device}')[-200:]}")
        return child

    def stop(self, name, how=signal.SIGTERM):
        pid = self.nodes[name]["pid"]
        os.kill(pid, how)

        def has_ended():
            try:
                state = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
                return state == "Z" and len(os.listdir(f"/proc/{pid}/task")) == 1
            except OSError:
                return True

        if not until(20, has_ended):
            raise SetUp(f"{name} did not stop")

    def start(self, name):
        self.nodes[name]["pid"] = self.spawn(self.nodes[name]["command"], name).pid
        time.sleep(1.5)

    def signal(self, name, how):
        os.kill(self.nodes[name]["pid"], how)

    def inject(self, name, fault, *options):
        """Has `strace` inject `fault` into the system calls of that node, once it is attached."""
        command = ["strace", "-f", "-e", f"inject={fault}", *options, "-p", self.nodes[name]["pid"]]
        strace = self.spawn(command, "strace")
        need(until(20, lambda: "attached" in self.log("strace")), self.log("strace"))
        return strace

    def behind_valve(self, name):
        command = self.nodes[name]["command"]
        host, port = command[command.index("--listen") + 1].split(":")
        valve = Valve((host, int(port)))
        command += ["--advertise", valve.address]
        self.stop(name)
        self.start(name)
        return valve

    def receiving(self, folder=None, *args):
        """peer-1 shares a folder as `show`, and receives into it."""
        folder = fill(
            folder or self.top / "show", {f"plates/{n}": b"plate %d" % n for n in range(8)}
        )
        self.ok("peer-1", "share", folder, "--name", "show")
        self.ok("peer-1", "receive", "show", *args)
        return folder

    def second_owner(self, name="peer-2"):
        """Makes `name` an owner, and gives its copy of the share."""
        self.ok("peer-1", "owners", "show", "--add", name)
        cap = self.ok("peer-1", "grant", "show", "--to", name, "--reads", 100000)
        self.ok(name, "get", cap, self.top / f"copy-{name}")
        self.ok("peer-1", "revoke", cap)
        return self.top / f"copy-{name}"

    def beside_get(self, options, deliver):
        """peer-2 receives into a copy that `get --watch` keeps current, over slow links. `deliver` must end with the
        confirmation of the take that it is given, at `renders/f`."""
        valves, last = (
            [self.behind_valve(name) for name in ("peer-1", "peer-2")],
            os.urandom(30 << 20),
        )
        for valve in valves:
            valve.only_replies, valve.rate = True, 1_000_000
        copy = self.top / "copy"
        self.ok("peer-1", "share", fill(self.top / "show", {"plate": b"plate"}), "--name", "show")
        self.ok("peer-1", "owners", "show", "--add", "peer-2")
        self.newest("plate")
        cap = self.ok("peer-1", "grant", "show", "--to", "peer-2", "--reads", 100000, "--follow")
        get = self.spawn(
            self.line("peer-2", "get", cap, copy, "--watch", "--delete", *options), "get"
        )
        need(until(20, lambda: "version 1" in self.log("get")), self.log("get"))
        done = self.run("peer-2", "receive", "show", "--folder", copy)
        if done.returncode == 2:
            return True, f"`receive` refuses a folder that `get` watches: {why(done)}"
        deliver(self, self.writer("renders"), copy, get, last)
        until(10, lambda: (copy / "renders/f").stat().st_size != len(last))
        # The first owner's laptop is off for a moment.
        self.stop("peer-1")
        time.sleep(6)
        for valve in valves:
            valve.open()
        self.start("peer-1")
        time.sleep(4)
        got, sizes = (
            self.newest("renders/f"),
            {it.name: it.stat().st_size for it in copy.glob("renders/f*")},
        )
        if VERBOSE:
            print(self.log("get"))
        saw = f"the last take has {len(last)} bytes, and the folder {sizes}; a reader gets {got == last or got[:110]!r}"
        return got == last and sizes == {"f": len(last)}, saw

    def writer(self, path="out", *args, units=10000, to="agent-2"):
        return self.ok(
            "peer-1", "grant", "show", "--to", to, "--path", path, "--writes", units, *args
        )

    def local(self, data):
        """A new file with these bytes, or a new folder with these files."""
        folder = Path(tempfile.mkdtemp(dir=self.top, prefix="job-"))
        return fill(folder, data) if isinstance(data, dict) else fill(folder, {"f": data}) / "f"

    def put(self, cap, path, data, *args):
        return self.run("agent-2", "put", cap, self.local(data), "--path", path, *args)

    def confirmed(self, *args):
        done = self.put(*args)
        need(done.returncode == 0, f"`put`: {why(done)}")

    def newest(self, path):
        """What a reader of the newest version gets, or how it fails."""
        if not hasattr(self, "follower"):
            self.follower = self.grant("peer-1", "--follow")
        done = self.cat(self.follower, path)
        return why(done) if done.returncode else done.stdout

    def python(self, code, *args):
        """The command that runs `code` as agent-2, with `fs` at hand."""
        start = "import sys, fsspec, countdown\n"
        start += "fsspec.register_implementation('countdown', countdown.CountdownFileSystem, clobber=True)\n"
        start += "fs = fsspec.filesystem('countdown')\n"
        variables = {
            "COUNTDOWN_HOME": self.homes / "agent-2",
            "COUNTDOWN_BINARY": self.binary,
            "PYTHONPATH": Path(os.environ["CHECKOUT"], "python/src"),
            "PYTHONDONTWRITEBYTECODE": 1,
        }
        variables = [f"{name}={value}" for name, value in variables.items()]
        return [
            "env",
            *variables,
            sys.executable,
            "-c",
            start + textwrap.dedent(code),
            *map(str, args),
        ]

    def run_python(self, code, *args):
        done = subprocess.run(self.python(code, *args), capture_output=True, timeout=60)
        if VERBOSE:
            print("python ->", done.returncode, done.stdout, done.stderr[-900:], flush=True)
        return done

    def system(self, *command):
        done = subprocess.run([str(it) for it in command], capture_output=True)
        if done.returncode:
            raise SetUp(f"{command[0]}: {why(done)}")
        return done.stdout.decode()

    def mount(self, place, *how):
        place.mkdir(parents=True, exist_ok=True)
        self.system("mount", *how, place)
        self.mounts.append(place)
        return place


def main(test, peers=1, mounts=False):
    """`test` returns whether the result is right, and what it saw. With `mounts` it needs root, and has
    its own mounts and network."""
    if mounts and "OWN_MOUNTS" not in os.environ:
        os.execvpe(
            "unshare",
            ["unshare", "-mn", sys.executable, *sys.argv],
            os.environ | {"OWN_MOUNTS": "1"},
        )
    if mounts:
        subprocess.run(["ip", "link", "set", "lo", "up"])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    studio = Studio(
        str(Path(sys.argv[1]).resolve()), Path(tempfile.mkdtemp(prefix="writes-")).resolve()
    )
    os.environ["TMPDIR"] = str(studio.top)
    try:
        studio.up(peers)
        is_right, saw = test(studio)
        code, saw = (0, f"right: {saw}") if is_right else (1, f"BUG: {saw}")
    except (SetUp, subprocess.TimeoutExpired) as error:
        code, saw = 2, f"set-up failed: {error}"
    finally:
        for child in studio.started:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
            child.wait()
        for node in studio.nodes.values():
            with contextlib.suppress(OSError):
                if str(studio.top).encode() in Path(f"/proc/{node['pid']}/cmdline").read_bytes():
                    os.kill(node["pid"], signal.SIGKILL)
        time.sleep(0.3)
        for place in reversed(studio.mounts):
            subprocess.run(["umount", "-l", place], capture_output=True)
        shutil.rmtree(studio.top, ignore_errors=True)
    print(saw)
    sys.exit(code)
