#!/usr/bin/env python3
"""What `cat`, `get`, the gateway and the mount cost: bytes on the wire, units and processor time.

    python3 scripts/bench readers tiles|streams FOLDER BINARY...

`tiles` reads 16 KiB at random places, and checks each. `streams` reads one file of 1 GiB whole,
and then 1 GiB in files of 32 KiB.
Each binary gets a cluster of its own in FOLDER, and they take turns. It needs `ss` and `curl`.
"""

import argparse
import http.client
import json
import os
import random
import re
import resource
import statistics
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

MIB = 1 << 20
TILE = 16 << 10
FILES = {"texture": 512 * MIB, "movie": 1024 * MIB}
# The file, the number of tiles, and the grant. 10,000 tiles are 31% of the texture.
TILE_RUNS = [
    ("movie", 1_000, "--reads=1000000"),
    ("movie", 16_000, "--reads=1000000"),
    ("texture", 10_000, "--passes=2"),
    ("texture", 1_000, "--passes=2"),
]
STREAMS = {"movie": ["cat", "get", "gateway", "mount"], "frames": ["get", "mount"]}
READERS = {
    "mount": 'find "$0" -type f | xargs -P8 -n256 cat',
    "gateway": 'curl -qfsS --noproxy "*" "$0"',
}


class Cluster:
    def __init__(self, binary: str, top: Path, source: Path, stack: ExitStack) -> None:
        self.binary, self.top = binary, top
        stack.enter_context(started([binary, "up", str(top), "--peers=1"]))
        self.run("admin", "share", str(source), "--name=reel")

    def command(self, device: str, *words: str) -> list[str]:
        return [self.binary, "--home", str(self.top / device), *words]

    def run(self, device: str, *words: str) -> str:
        return subprocess.check_output(self.command(device, *words), text=True).strip()

    def grant(self, name: str, count: str) -> str:
        return self.run("admin", "grant", "reel", "--to=agent-1", f"--path={name}", count)

    @contextmanager
    def tool(self, tool: str, cap: str) -> Iterator[tuple[int, str]]:
        """A running mount or gateway: its process, and the folder or URL that it serves."""
        for block in self.top.glob("agent-1/cache/blocks/" + "?" * 32):
            block.unlink(missing_ok=True)
        folder = [str(self.top / "mnt"), "--foreground"] if tool == "mount" else []
        with started(self.command("agent-1", tool, cap, *folder)) as (pid, line):
            yield pid, f"{folder[0]}/" if folder else line


@contextmanager
def started(command: list[str]) -> Iterator[tuple[int, str]]:
    quiet = {**os.environ, "COUNTDOWN_LOG": "off", "COUNTDOWN_END_WITH_PARENT": "1"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=quiet) as child:
        try:
            assert child.stdout is not None
            yield child.pid, child.stdout.readline().strip()
        finally:
            child.terminate()


@contextmanager
def tile_reader(place: str) -> Iterator[Callable[[int], bytes]]:
    url = urlsplit(place)
    if not url.scheme:
        with open(place, "rb") as file:
            yield lambda offset: os.pread(file.fileno(), TILE, offset)
        return
    connection = http.client.HTTPConnection(url.netloc)

    def read(offset: int) -> bytes:
        connection.request(
            "GET", url.path, headers={"Range": f"bytes={offset}-{offset + TILE - 1}"}
        )
        reply = connection.getresponse()
        if reply.status != 206:
            raise OSError(reply.read())
        return reply.read()

    yield read
    connection.close()


def received(pid: int) -> int:
    """The bytes that have arrived on the open connections of a process."""
    sockets = subprocess.check_output(["ss", "-tinpO"], text=True).splitlines()
    mine = " ".join(line for line in sockets if f"pid={pid}," in line)
    return sum(map(int, re.findall(r"bytes_received:(\d+)", mine)))


def used(pid: int) -> tuple[float, int]:
    """Seconds of processor time, and page faults."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[7])


def tiles(cluster: Cluster, source: Path, tool: str, name: str, count: int, grant: str) -> str:
    cap, done = cluster.grant(name, grant), 0
    offsets = random.Random(1).sample(range(0, FILES[name], TILE), count)
    with cluster.tool(tool, cap) as (pid, place), open(source / name, "rb") as original:
        before, _ = used(pid)
        with tile_reader(place + name) as read:
            try:
                for offset in offsets:
                    assert read(offset) == os.pread(original.fileno(), TILE, offset)
                    done += 1
            except OSError:
                pass
        wire, seconds = received(pid), used(pid)[0] - before
    cluster.run("admin", "revoke", cap, "--wait")
    units = json.loads(cluster.run("admin", "show", cap, "--json"))["served"]
    costs = f"{wire / done / TILE:.1f} wire bytes each, {1e6 * seconds / done:.0f} µs a tile"
    return f"{done} tiles, {units} units, {costs}"


def stream(cluster: Cluster, tool: str, name: str) -> tuple[float, int]:
    cap = cluster.grant(name, "--passes=1")
    if tool in ("cat", "get"):
        with tempfile.TemporaryDirectory(dir=cluster.top) as copy:
            command = cluster.command("agent-1", tool, cap, name if tool == "cat" else copy)
            before = resource.getrusage(resource.RUSAGE_CHILDREN)
            subprocess.run(
                command,
                check=True,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            after = resource.getrusage(resource.RUSAGE_CHILDREN)
        return sum(after[:2]) - sum(before[:2]), after.ru_minflt - before.ru_minflt
    with cluster.tool(tool, cap) as (pid, place):
        reader = ["sh", "-c", READERS[tool]]
        subprocess.run([*reader, place + name], check=True, stdout=subprocess.DEVNULL)
        return used(pid)


def time_streams(clusters: list[Cluster], rounds: int) -> None:
    for tool, name in [(tool, name) for name, tools in STREAMS.items() for tool in tools]:
        runs = defaultdict(list)
        for cluster in clusters * rounds:
            runs[cluster.binary].append(stream(cluster, tool, name))
        for binary, costs in runs.items():
            micros = sorted(1e6 * seconds / 1024 for seconds, _ in costs)
            faults = statistics.median(faults / 1024 for _, faults in costs)
            spread = f"{statistics.median(micros):.0f} ({micros[0]:.0f} to {micros[-1]:.0f})"
            print(
                f"{tool} {name}, {binary}: {spread} µs and {faults:.0f} page faults a MiB",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", choices=["tiles", "streams"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("binaries", nargs="+")
    parser.add_argument("--rounds", type=int, default=5)
    args = parser.parse_args()
    with ExitStack() as stack:
        top = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=args.folder))).resolve()
        source = top / "reel"
        (source / "frames").mkdir(parents=True)
        for number in range(32 << 10):
            (source / "frames" / str(number)).write_bytes(os.urandom(32 << 10))
        for name, size in FILES.items():
            with open(source / name, "wb") as file:
                file.writelines(os.urandom(MIB) for _ in range(size // MIB))
        clusters = [Cluster(it, top / str(n), source, stack) for n, it in enumerate(args.binaries)]
        if args.suite == "streams":
            time_streams(clusters, args.rounds)
            return
        for run in TILE_RUNS:
            for tool in ["mount", "gateway"]:
                for cluster in clusters:
                    result = tiles(cluster, source, tool, *run)
                    print(*run, f"{tool}, {cluster.binary}: {result}", flush=True)


if __name__ == "__main__":
    main()
