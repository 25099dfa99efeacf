#!/usr/bin/env python3
"""Times `put` to a receiver with a mirror, beside rsync and the disk itself, and checks each file.

    python3 scripts/bench writes BINARY [small] [large] [farm] [reads] [one] [edit]
        [artists] [cut_off]

Everything is made under $TMPDIR, which should be a real disk. `reads` needs the example
`record-reads` from the same build.
"""

import argparse
import filecmp
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
import zlib
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path

KIB, MIB = 1 << 10, 1 << 20
NODES = 50
PLATE_BYTES = 16 * MIB
READERS = 8


class Studio:
    """A cluster whose `admin` receives the share `show`, and whose `peer-1` mirrors it."""

    def __init__(self, binary: str, top: Path) -> None:
        self.binary, self.top, self.show = binary, top, top / "show"

    def command(self, device: str, line: str) -> list[str]:
        return [self.binary, "--home", str(self.top / "homes" / device), *line.split()]

    def run(self, line: str, device: str = "admin") -> str:
        ran = subprocess.run(self.command(device, line), capture_output=True, text=True)
        assert ran.returncode == 0, f"`{line}`: {ran.stderr}"
        return ran.stdout.strip()

    def put_command(self, local: Path, path: str, node: int = 1) -> list[str]:
        cap = self.run(f"grant show --to agent-{node} --path {path} --writes 10k")
        return self.command(f"agent-{node}", f"put {cap} {local} --path {path}")

    def await_mirror(self) -> None:
        self.run("mirror add show --to peer-1")

    def check(self, local: Path, path: str) -> None:
        names = os.listdir(local)
        exported = Path(tempfile.mkdtemp(dir=self.top))
        self.run(f"mirror export show {exported} --path {path}", "peer-1")
        for copy in [self.show, exported]:
            same = filecmp.cmpfiles(local, copy / path, names, shallow=False)[0]
            assert len(same) == len(names), f"{copy / path} differs"


@contextmanager
def studio_of(binary: str) -> Iterator[Studio]:
    with tempfile.TemporaryDirectory() as top:
        studio = Studio(binary, Path(top))
        up = studio.command("none", f"up {top}/homes --peers 1 --agents {NODES}")
        with subprocess.Popen(up, stdout=subprocess.PIPE) as cluster:
            try:
                assert cluster.stdout and cluster.stdout.readline()
                make_files(studio.show / "plates", [KIB])
                studio.run(f"share {studio.show} --name show")
                studio.run("receive show")
                studio.await_mirror()
                yield studio
            finally:
                cluster.terminate()


def make_files(folder: Path, sizes: list[int]) -> Path:
    folder.mkdir(parents=True)
    for number, size in enumerate(sizes):
        with open(folder / f"frame.{number:04}.exr", "wb") as file:
            file.writelines(os.urandom(min(MIB, size - at)) for at in range(0, size, MIB))
    return folder


def settle(folder: Path) -> None:
    """Writes out what the set-up left in memory, so that no timed command pays for it."""
    subprocess.run(["sync", "--file-system", folder], check=True)


def ms_of(command: list[str]) -> str:
    began = time.monotonic()
    subprocess.run(command, check=True, capture_output=True)
    return f"{(time.monotonic() - began) * 1000:.0f} ms"


def small(studio: Studio, name: str, args: argparse.Namespace) -> str:
    sizes = [random.randint(4 * KIB, 32 * KIB) for _ in range(args.files)]
    local = make_files(studio.top / name, sizes)
    settle(local)
    rsync = ms_of(["rsync", "-a", f"{local}/", f"{local}.copy"])
    shutil.rmtree(f"{local}.copy")
    synced = ms_of(["rsync", "-a", "--fsync", f"{local}/", f"{local}.synced"])
    put = ms_of(studio.put_command(local, name))
    studio.await_mirror()
    studio.check(local, name)
    return f"{args.files} small files: put {put}, rsync {rsync}, rsync --fsync {synced}"


def large(studio: Studio, name: str, args: argparse.Namespace) -> str:
    local, copy = make_files(studio.top / name, [args.mib * MIB]), studio.top / "copy"
    settle(local)
    disk = ms_of(["dd", f"if={next(local.iterdir())}", f"of={copy}", "bs=1M", "conv=fsync"])
    put = ms_of(studio.put_command(local, name))
    studio.await_mirror()
    studio.check(local, name)
    copy.unlink()
    shutil.rmtree(local)
    return f"one file of {args.mib} MiB: put {put}, dd with a sync {disk}"


def farm(studio: Studio, name: str, args: argparse.Namespace) -> str:
    return run_jobs(studio, name, args.jobs, os.sched_getaffinity(0), nullcontext())


def run_jobs(
    studio: Studio, name: str, count: int, cores: set[int], beside: AbstractContextManager
) -> str:
    paths = [f"{name}/sh{job:04}" for job in range(count)]
    puts = [
        studio.put_command(make_files(studio.top / path, [100 * KIB] * 24), path, 1 + job % NODES)
        for job, path in enumerate(paths)
    ]
    settle(studio.top)
    # Each job waits until this pipe is closed, and has few threads, since all share one machine.
    gate, opener = os.pipe()
    lean = os.environ | {"TOKIO_WORKER_THREADS": "1", "RAYON_NUM_THREADS": "1"}
    held = ["sh", "-c", 'read -r _; exec "$@" > /dev/null', "job"]
    jobs = [subprocess.Popen(held + put, stdin=gate, env=lean) for put in puts]
    for job in jobs:
        os.sched_setaffinity(job.pid, cores)
    with beside:
        began = time.monotonic()
        os.close(opener)
        failed = sum(job.wait() != 0 for job in jobs)
        confirmed = time.monotonic() - began
        assert not failed, f"{failed} of {count} jobs failed, in {confirmed:.1f} s"
        studio.await_mirror()
        mirrored = time.monotonic() - began
    for path in paths:
        studio.check(studio.top / path, path)
    return f"{count} jobs of 24 frames: confirmed {confirmed:.1f} s, mirrored {mirrored:.1f} s"


def reads(studio: Studio, name: str, args: argparse.Namespace) -> str:
    """Reads at the receiver and the mirror, first alone and then beside a farm.

    The jobs stand for other machines, so they keep to a third of the cores.
    """
    plate = make_files(studio.show / "read", [PLATE_BYTES]) / "frame.0000.exr"
    studio.run(f"share {studio.show} --name show --wait")
    record, spans, cores = studio.top / "reads.jsonl", {}, sorted(os.sched_getaffinity(0))

    @contextmanager
    def beside() -> Iterator[None]:
        with reading(studio, plate, record):
            time.sleep(1)
            start = time.monotonic_ns()
            time.sleep(5)
            middle = time.monotonic_ns()
            yield
            spans.update(alone=range(start, middle), beside=range(middle, time.monotonic_ns()))

    lines = [run_jobs(studio, name, args.jobs, set(cores[::3]), beside())]
    done = [it for it in map(json.loads, record.read_text().splitlines()) if it["kind"] == "read"]
    content = plate.read_bytes()
    for read in done:
        wanted = zlib.adler32(content[read["offset"] : read["offset"] + read["length"]])
        assert (read["outcome"], read["adler32"]) == ("Served", wanted), read
    for peer, place in enumerate(["receiver", "mirror"]):
        for when, span in spans.items():
            own = (it for it in done if it["peer"] == peer and it["start"] in span)
            waits = sorted((it["end"] - it["start"]) / 1e6 for it in own)
            p50, p99, most = (waits[int((len(waits) - 1) * it)] for it in (0.5, 0.99, 1))
            figures = f"p50 {p50:.2f} ms, p99 {p99:.2f}, longest {most:.0f}"
            lines.append(f"  {len(waits)} reads at the {place}, {when}: {figures}")
    return "\n".join(lines)


@contextmanager
def reading(studio: Studio, plate: Path, record: Path) -> Iterator[None]:
    """Each of a few capabilities reads at one peer, and rests 5 ms after each read."""
    rows = {it["name"]: it for it in json.loads(studio.run("--json devices"))}
    peers = [f"{rows[it]['id']}@{rows[it]['address']}" for it in ["admin", "peer-1"]]
    program = Path(studio.binary).parent / "examples/record-reads"
    words = [program, studio.top / "homes/agent-1", plate.relative_to(studio.show), *peers]
    with (
        open(record, "w") as lines,
        subprocess.Popen(words, stdin=subprocess.PIPE, stdout=lines, text=True) as reader,
    ):
        for number in range(READERS):
            cap = studio.run("grant show --to agent-1 --reads 10M")
            print(cap, number % 2, 1, 5, PLATE_BYTES, file=reader.stdin, flush=True)
        yield


def one(studio: Studio, name: str, args: argparse.Namespace) -> str:
    """One new file in a share of `--among` files: put, shared, and brought by `get --watch`."""
    for shot in range(args.among // 100):
        make_files(studio.show / f"sq{shot // 100}/sh{shot % 100}", [16] * 100)
    studio.run(f"share {studio.show} --name show --wait")
    cap, copy = studio.run("grant show --to agent-1 --follow --reads 10M"), studio.top / "copy"
    get = studio.command("agent-1", f"get {cap} {copy} --watch")
    times: dict[str, list[float]] = {"put": [], "share --path --wait": [], "get --watch": []}

    def seconds(command: list[str], new: Path) -> tuple[float, float]:
        """Until the command ends, and until `get` has its file."""
        began = time.monotonic()
        subprocess.run(command, check=True, capture_output=True)
        ended = time.monotonic()
        while not (copy / new).exists():
            assert getter.poll() is None, "`get` has ended"
            time.sleep(0.002)
        assert filecmp.cmp(studio.show / new, copy / new, shallow=False)
        return ended - began, time.monotonic() - began

    with subprocess.Popen(get, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as getter:
        try:
            for turn in range(8):
                local = make_files(studio.top / f"{name}{turn}", [KIB])
                put = studio.put_command(local, local.name, 2)
                took, arrived = seconds(put, Path(local.name, "frame.0000.exr"))
                times["put"].append(took)
                times["get --watch"].append(arrived)
                path = make_files(studio.show / f"shared{turn}", [KIB]).name
                line = f"share {studio.show} --name show --path {path} --wait"
                took, _ = seconds(studio.command("admin", line), Path(path, "frame.0000.exr"))
                times["share --path --wait"].append(took)
        finally:
            getter.terminate()
    # The first turn waits for the whole copy.
    medians = [f"{how} {statistics.median(all[1:]) * 1000:.0f} ms" for how, all in times.items()]
    return f"one file among {args.among}: {', '.join(medians)}"


def median_and_worst(seconds: list[float]) -> str:
    return f"{statistics.median(seconds) * 1000:.0f} ms, worst {max(seconds) * 1000:.0f}"


def seconds_of(studio: Studio, line: str, device: str) -> float:
    began = time.monotonic()
    studio.run(line, device)
    return time.monotonic() - began


def edit(studio: Studio, name: str, args: argparse.Namespace) -> str:
    """One changed file in a copy of `--copy` files: by `submit`, and by `put --replace`."""
    for shot in range(args.copy // 100):
        make_files(studio.show / f"{name}/sh{shot:03}", [args.kib * KIB] * 100)
    # A file that is fetched within 2 s of its last write is hashed again by the first `submit`.
    time.sleep(3)
    studio.run(f"share {studio.show} --name show --wait")
    studio.run(f"grant show --to agent-1 --path {name} --edit --reads 10M --writes 10k")
    copy, times = studio.top / "copy", {}
    studio.run(f"get show {copy} --delete", "agent-1")
    settle(studio.top)
    for how in [f"submit {copy} -m fix", f"put show {copy} --replace"]:
        taken = []
        for turn in range(10):
            path = f"{name}/sh{random.randrange(args.copy // 100):03}/frame.{turn:04}.exr"
            (copy / path).write_bytes(os.urandom(100 * KIB))
            taken.append(seconds_of(studio, how, "agent-1"))
            assert filecmp.cmp(copy / path, studio.show / path, shallow=False)
        times[how.split()[0]] = taken
        if "submit" in how:
            for idle in [f"submit {copy} --dry-run", f"get show {copy} --delete"]:
                label = "comparing alone" if "submit" in idle else "an empty get"
                times[label] = [seconds_of(studio, idle, "agent-1") for _ in range(5)]
    figures = "; ".join(f"{how} {median_and_worst(taken)}" for how, taken in times.items())
    return f"one file in a copy of {args.copy}: {figures}"


def artists(studio: Studio, name: str, args: argparse.Namespace) -> str:
    """Each artist has a device and a shot of 50 files, and all submit one file at once."""
    names = [f"artist{number:04}" for number in range(args.artists)]
    for artist in names:
        make_files(studio.show / name / artist, [4 * KIB] * 50)
    studio.run(f"share {studio.show} --name show --wait")
    for artist in names:
        (studio.top / "invitation").write_text(studio.run(f"invite {artist}"))
        studio.run(f"join {studio.top}/invitation", artist)
        studio.run(f"grant show --to {artist} --path {name}/{artist} --edit --reads 1k --writes 1k")
        studio.run(f"get show {studio.top / artist} --delete", artist)
    figures = []
    for label, message in [("with no message", ""), ("each with a message", "-m fix")]:
        for artist in names:
            changed = studio.top / artist / name / artist / "frame.0000.exr"
            changed.write_bytes(os.urandom(100 * KIB))
        settle(studio.top)
        gate, opener = os.pipe()
        held = ["sh", "-c", 'read -r _; exec "$@" > /dev/null', "artist"]
        lean = os.environ | {"TOKIO_WORKER_THREADS": "1", "RAYON_NUM_THREADS": "1"}
        lines = [studio.command(it, f"submit {studio.top / it} {message}") for it in names]
        submits = [subprocess.Popen(held + line, stdin=gate, env=lean) for line in lines]
        began = time.monotonic()
        os.close(opener)
        failed = sum(submit.wait() != 0 for submit in submits)
        figures.append(f"{label} {time.monotonic() - began:.2f} s")
        assert not failed, f"{failed} submits failed: {figures}"
        for artist in names:
            path = Path(name, artist, "frame.0000.exr")
            assert filecmp.cmp(studio.top / artist / path, studio.show / path, shallow=False)
    return f"{args.artists} artists at once: {', '.join(figures)}"


def cut_off(studio: Studio, name: str, _: argparse.Namespace) -> str:
    """Puts of one file, before and after the only mirror is frozen."""
    nodes = json.loads((studio.top / "homes/cluster.json").read_text())["nodes"]
    mirror = next(it["pid"] for it in nodes if it["name"] == "peer-1")

    def put(turn: int) -> str:
        local = make_files(studio.top / f"{name}{turn}", [KIB])
        return ms_of(studio.put_command(local, local.name))

    before = [put(turn) for turn in range(3)]
    os.kill(mirror, signal.SIGSTOP)
    try:
        after = [put(turn) for turn in range(3, 7)]
    finally:
        os.kill(mirror, signal.SIGCONT)
    return f"put with a mirror: {', '.join(before)}; once it is cut off: {', '.join(after)}"


def main() -> None:
    every = [small, large, farm, reads, one, edit, artists, cut_off]
    loads = {load.__name__: load for load in every}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("loads", nargs="+", choices=loads)
    defaults = {"runs": 3, "files": 2000, "mib": 2048, "jobs": 2000, "among": 1000}
    defaults |= {"copy": 10_000, "kib": 256, "artists": 200}
    for option, default in defaults.items():
        parser.add_argument(f"--{option}", type=int, default=default, help=f"default: {default}")
    args = parser.parse_args()
    for load in args.loads:
        for _ in range(args.runs):
            with studio_of(args.binary) as studio:
                print(loads[load](studio, load, args), flush=True)


if __name__ == "__main__":
    main()
