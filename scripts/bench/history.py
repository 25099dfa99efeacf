#!/usr/bin/env python3
"""Times and checks `log`, `diff` and `put` in a share of a million files and 100,000 versions.

    cargo build --release --workspace --bins --example fill-history
    TMPDIR=/dev/shm python3 scripts/bench history target/release

On tmpfs it needs about 8 GiB, and takes some minutes to make the versions.
"""

import argparse
import json
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

RUNS = 3


def make_show(top: Path) -> None:
    for shot in range(1000):
        for task in range(10):
            folder = top / f"shots/sh{shot:03}/task{task}"
            folder.mkdir(parents=True)
            for frame in range(1001, 1101):
                (folder / f"f.{frame}.exr").touch()


def measure(binary: Path, homes: Path, last: int) -> None:
    """`agent-1` holds the busiest shot and the quietest, and `agent-2` is an owner."""

    def timed(device: str, line: str) -> Any:
        command: list[str | Path] = [binary, "--json", "--home", homes / device, *line.split()]
        seconds = []
        for _ in range(RUNS):
            began = time.monotonic()
            told = subprocess.run(command, capture_output=True, check=True).stdout
            seconds.append(time.monotonic() - began)
        answer = json.loads(told)
        rows = len(answer["changes"] if "changes" in answer else answer)
        times = " ".join(f"{1000 * it:6.0f}" for it in seconds)
        print(f"{times} ms {rows:6} rows  {device:8} {line}", flush=True)
        return answer

    for device in ["admin", "agent-2"]:
        assert timed(device, "log show")[0]["number"] == last
        assert [it["number"] for it in timed(device, "log show shots/sh999")] == [1]
        timed(device, "log show shots/sh500/task3/f.1050.exr")
        (change,) = timed(device, f"diff show {last - 1} {last}")["changes"]
        assert change["by"] == ["agent-1"]
        timed(device, f"diff show {last - 1000}")
        timed(device, "diff show 1 --path shots/sh500")
    timed("admin", "log show --limit 1000")
    timed("admin", "diff show 1")
    assert len(timed("agent-1", "log show")) == 20
    assert timed("agent-1", "log show shots/sh999") == []
    timed("agent-1", "diff show 1")


def time_puts(binary: Path, homes: Path, writes: str) -> None:
    """The first also has the receiver list its library."""
    frame, times = homes.parent / "frame", ""
    for take in range(1 + RUNS):
        frame.write_text(f"take {take}")
        line = ["put", writes, str(frame), "--path", f"shots/sh500/new-{take}"]
        began = time.monotonic()
        subprocess.run(
            [binary, "--home", homes / "agent-1", *line], capture_output=True, check=True
        )
        times += f"{1000 * (time.monotonic() - began):6.0f} "
    print(f"{times}ms  agent-1  put of one file", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("target", type=Path, help="the folder with `countdown` and `examples`")
    parser.add_argument("--versions", type=int, default=100_000)
    args = parser.parse_args()
    binary = args.target.resolve() / "countdown"
    with ExitStack() as stack:
        top = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        homes, folder = top / "homes", top / "show"

        def run(line: str) -> str:
            command = [binary, "--home", homes / "admin", *line.split()]
            return subprocess.check_output(command, text=True).strip()

        make_show(folder)
        up = subprocess.Popen([binary, "up", homes, "--peers", "0"], stdout=subprocess.PIPE)
        stack.callback(up.wait)
        stack.callback(up.terminate)
        assert up.stdout and up.stdout.readline()
        run(f"share {folder} --name show")
        run("receive show")
        run("owners show --add agent-2")
        run("grant show --to agent-1 --path shots/sh000 --path shots/sh999 --follow --reads 1k")
        writes = run("grant show --to agent-1 --writes 1k")
        fill = binary.parent / "examples/fill-history"
        subprocess.run([fill, homes / "admin", writes, str(args.versions - 1)], check=True)
        measure(binary, homes, args.versions)
        time_puts(binary, homes, writes)


if __name__ == "__main__":
    main()
