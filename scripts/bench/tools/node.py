"""Times what a render node does: scattered reads, many jobs on one shot, and many small files.

    python3 scripts/bench node FOLDER [--build BINARY]... [ROW]...

Rows  mount:N, gateway:N, python:N  typical reads at random places of 2 GiB, by N threads
      jobs:N    N jobs under `run`, each with its own capability, hash the same 240 MiB
      textures:N  the same, but each job has oiiotool read the same tiled textures
      stream    one job reads 2 GiB in order
      get, rsync, find  100,000 small files: a copy and `sync`, or `find -ls` on a cold mount

The reader has a network namespace of its own, so its link counts the bytes on the wire. Builds take
turns, and the device's cache is emptied before each run. FOLDER keeps the inputs, 3 GB.
It needs root and cc, and for their rows rsync and oiiotool.
"""

import argparse
import os
import random
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from sites import FAR, STUDIO, Build, Site, wait_until

HERE = Path(__file__).resolve().parent
ROWS = "mount:1 mount:16 gateway:1 gateway:16 python:1 python:16 jobs:32 stream get rsync find"
NAMESPACES = ["unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"]
PYTHON_READER = """import os, random, sys, threading, time, countdown
cap, threads, count, originals = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
kinds = [(1, 4 << 10), (4 << 10, 32 << 10), (32 << 10, 256 << 10), (1 << 20, 1 << 20)]
lengths = [random.randint(*it) for it in random.choices(kinds, [25, 65, 9, 1], k=count)]
reads = [(random.randrange(32), random.randint(0, (64 << 20) - it), it) for it in lengths]
fs, seen = countdown.CountdownFileSystem(), [None] * count
opened = [[fs.open(f"{cap}/{it}") for it in range(32)] for _ in range(threads)]
def work(first):
    for index in range(first, count, threads):
        file, offset, length = reads[index]
        opened[first][file].seek(offset)
        got = opened[first][file].read(length)
        seen[index] = len(got), got[-8:]
workers, began = [threading.Thread(target=work, args=[it]) for it in range(threads)], time.time()
[it.start() for it in workers], [it.join() for it in workers]
print(count / (time.time() - began), sum(lengths))
files = [os.open(f"{originals}/{it}", os.O_RDONLY) for it in range(32)]
for (file, offset, length), got in zip(reads, seen):
    assert got == (length, os.pread(files[file], length, offset)[-8:])"""

Figures = dict[str, float]


@dataclass
class Node:
    site: Site
    build: Build
    # Goes before the process that reads from the peer.
    wrapper: list[str]

    def command(self, *words: object) -> list[object]:
        return [*self.build.env(), *self.wrapper, self.build.binary, *words]

    def grant(self, share: str, count: str = "--reads=100m") -> str:
        return self.build.grant(share, "--to=agent-1", count)

    def received(self) -> int:
        return int(self.site.run("cat", "/proc/net/dev").stdout.split("far0:")[1].split()[0])

    def timed(self, *words: object) -> float:
        began = time.monotonic()
        self.site.run(*words)
        return time.monotonic() - began


def make(folder: Path, name: str) -> None:
    """Makes an input, unless it is there."""
    if (folder / name).exists():
        return
    new = Path(tempfile.mkdtemp(dir=folder))
    shapes = {
        "scattered": lambda: {f"{it}": 64 << 20 for it in range(32)},
        "shot": lambda: {f"plate.{1001 + it}.exr": 12 << 20 for it in range(20)},
        "small": lambda: {f"{it // 1000}/{it}": random.randint(1, 8 << 10) for it in range(10**5)},
        "textures": dict,
    }
    for path, size in shapes[name]().items():
        (new / path).parent.mkdir(exist_ok=True)
        (new / path).write_bytes(os.urandom(size))
    for seed in range(4 * (name == "textures")):
        noise = ["--pattern", f"noise:seed={seed}", "4096x4096", "3", "-d", "uint8"]
        subprocess.run(["oiiotool", *noise, "-otex", new / f"{seed}.tx"], check=True)
    new.rename(folder / name)


def scattered(node: Node, tool: str, threads: int) -> Figures:
    cap, count = node.grant("scattered"), 6_000 if threads == 1 else 20_000
    with ExitStack() as running:
        reader = ["./scatter", "mnt"]
        if tool == "python":
            reader = [*node.build.env(), sys.executable, "-c", PYTHON_READER, cap]
        elif tool == "mount":
            running.enter_context(
                node.site.running(*node.command("mount", cap, "mnt", "--foreground"))
            )
        else:
            reader[1] = running.enter_context(node.site.running(*node.command("gateway", cap)))
        before, busy = node.received(), node.site.busy_seconds()
        said = node.site.run(*reader, threads, count, "inputs/scattered").stdout
        rate, wanted = map(float, said.split())
        busy = (node.site.busy_seconds() - busy) * 1e6 / count
        return {"reads/s": rate, "sent/wanted": (node.received() - before) / wanted, "µs": busy}


def jobs(node: Node, tool: str, count: int) -> Figures:
    share, job = {
        "jobs": ("shot", "cat plate* | cksum"),
        "stream": ("scattered", "cat * | cksum"),
        "textures": ("textures", "oiiotool --threads 1 --stats -a *.tx | cksum"),
    }[tool]
    began = time.monotonic()
    expected = node.site.run("sh", "-c", job, cwd=f"inputs/{share}").stdout.strip()
    local = time.monotonic() - began
    caps = [node.grant(share, "--passes=2") for _ in range(count)]
    script = f'cd "$COUNTDOWN_INPUT" && {job} && exec sleep infinity'
    before, busy, began = node.received(), node.site.busy_seconds(), time.monotonic()
    runs = [node.site.spawn(*node.command("run", it, "--", "sh", "-c", script)) for it in caps]
    if any(not it.stdout or it.stdout.readline().strip() != expected for it in runs):
        raise SystemExit("a job failed, or read wrong bytes")
    seconds, busy = time.monotonic() - began, node.site.busy_seconds() - busy
    statuses = [Path(f"/proc/{it.pid}/status").read_text() for it in runs]
    kib = sum(int(it.split("RssAnon:")[1].split()[0]) for it in statuses)
    size = sum(it.stat().st_size for it in Path(f"inputs/{share}").iterdir())
    sent = (node.received() - before) / size
    for run in runs:
        run.terminate()
        run.wait()
    return {"s": seconds, "local s": local, "sent/size": sent, "MiB": kib / 1024, "cpu s": busy}


def copy(node: Node, tool: str, _: int) -> Figures:
    cap = node.grant("small")
    words = node.command("get", cap) if tool == "get" else ["rsync", "-a", "inputs/small/"]
    seconds = node.timed(*words, "copy") + node.timed("sync", "--file-system", "copy")
    node.site.run("diff", "-rq", "-x", ".countdown", "inputs/small", "copy")
    shutil.rmtree("copy")
    os.sync()
    return {"s": seconds}


def find(node: Node, _: str, __: int) -> Figures:
    with node.site.running(*node.command("mount", node.grant("small"), "mnt", "--foreground")):
        seconds = node.timed("find", "mnt", "-ls")
    return {"s": seconds, "local s": node.timed("find", "inputs/small", "-ls")}


PLAYS: dict[str, tuple[Callable[[Node, str, int], Figures], str]] = {
    **{tool: (scattered, "scattered") for tool in ["mount", "gateway", "python"]},
    **{"jobs": (jobs, "shot"), "stream": (jobs, "scattered"), "textures": (jobs, "textures")},
    **{"get": (copy, "small"), "rsync": (copy, "small"), "find": (find, "small")},
}


def connect(studio: Site, site: Site) -> None:
    far, _ = studio.start("unshare", "--net", "sh", "-c", "echo ready; exec sleep infinity")
    site.enter = ["nsenter", "--net", f"--target={far.pid}"]
    studio.run("ip", "link", "add", "near0", "type", "veth", "peer", "far0", "netns", far.pid)
    for end, address, device in (studio, STUDIO, "near0"), (site, FAR, "far0"):
        end.run("ip", "link", "set", "lo", "up")
        end.run("ip", "address", "add", f"{address}/24", "dev", device)
        end.run("ip", "link", "set", device, "up", "mtu", 65_000)


def measure(args: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    third = max(1, len(cores) // 3)
    studio, site, nodes = Site(cores[:third]), Site(cores[third:] or cores), {}
    for number, label in enumerate(args.build or ["target/release/countdown"]):
        binary, *variables = shlex.split(label)
        words = shlex.join([os.path.abspath(binary), *variables])
        build = Build(words, args.inside / f"cluster-{number}", studio)
        nodes[label] = Node(site, build, args.wrap.split())
    os.chdir(args.inside)
    studio.run("mkdir", "inputs", "mnt")
    studio.run("mount", "--bind", "--read-only", args.folder, "inputs")
    studio.run("cc", "-O2", "-pthread", "-o", "scatter", HERE / "scatter.c")
    connect(studio, site)
    for row in args.rows or ROWS.split():
        tool, _, number = row.partition(":")
        play, name = PLAYS[tool]
        make(args.folder, name)
        runs: dict[str, list[Figures]] = {label: [] for label in nodes}
        for label, node in [*nodes.items()] * args.runs:
            for kept in "cache/blocks", "mounts":
                shutil.rmtree(node.build.folder / "agent-1" / kept, ignore_errors=True)
            runs[label].append(play(node, tool, int(number or 1)))
            wait_until("the mount has ended", lambda: not os.path.ismount("mnt"))
        for label, figures in runs.items():
            text = (f"{describe([it[key] for it in figures])} {key}" for key in figures[0])
            print(f"{row:11}", ", ".join(text), f"[{label}]" * (len(runs) > 1), flush=True)


def describe(values: list[float]) -> str:
    digits = 0 if median(values) >= 100 else 2
    spread = f" ({min(values):.{digits}f}-{max(values):.{digits}f})"
    return f"{median(values):.{digits}f}{spread * (len(values) > 1)}"


def main() -> int:
    plain = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=plain)
    add = parser.add_argument
    add("folder", type=lambda it: Path(it).resolve())
    add("rows", nargs="*", metavar="ROW")
    add("--build", action="append", help="'BINARY [VARIABLE=value]...', once for each to compare")
    add("--runs", type=int, default=3)
    add("--wrap", default="", help="a command, such as perf, to put before Countdown's reader")
    add("--inside", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_intermixed_args()
    for unknown in {row.partition(":")[0] for row in args.rows} - {*PLAYS}:
        parser.error(f"`{unknown}` is no row; see --help")
    if args.inside:
        measure(args)
        return 0
    args.folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=args.folder) as top:
        env = {"COUNTDOWN_LOG": "off", "COUNTDOWN_RUNTIME_DIR": f"{top}/runtime", **os.environ}
        again = [sys.executable, *sys.argv, f"--inside={top}"]
        command = ["setpriv", "--pdeathsig=KILL", *NAMESPACES, *again]
        return subprocess.call(command, stdin=subprocess.DEVNULL, env=env)


sys.exit(main())
