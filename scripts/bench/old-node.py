#!/usr/bin/env python3
"""Times `run` to a job's first byte: on a new node, on an old one, and beside 32 other jobs there.

    python3 scripts/bench old-node target/release/countdown

The node's past is a log of random records, as many as listing a million files leaves.
It needs FUSE.
"""

import random
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

RECORDS = 1_000_000
NEIGHBOURS = 32
RUNS = 9
JOB = 'cat "$COUNTDOWN_INPUT/f"'


def main(binary: Path, folder: Path, stack: ExitStack) -> None:
    def start(*words: object) -> subprocess.Popen[bytes]:
        child = subprocess.Popen([binary, *map(str, words)], stdout=subprocess.PIPE)
        stack.enter_context(child)
        stack.callback(child.terminate)
        return child

    def first_line(child: subprocess.Popen[bytes]) -> bytes:
        assert child.stdout
        return child.stdout.readline()

    def admin(*words: object) -> str:
        command = [str(it) for it in (binary, "--home", folder / "homes/admin", *words)]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def job(then: str = ":") -> tuple[float, subprocess.Popen[bytes]]:
        cap = admin("grant", "reel", "--to", "agent-1", "--passes", 2)
        began = time.monotonic()
        child = start("--home", node, "run", cap, "--", "sh", "-c", f"{JOB}; {then}")
        assert first_line(child) == b"frame\n"
        return 1000 * (time.monotonic() - began), child

    def report(name: str, runs: int = RUNS) -> None:
        waits = []
        for _ in range(runs):
            wait, child = job()
            assert child.wait() == 0
            waits.append(wait)
        print(f"{name}: median {statistics.median(waits):.0f} ms, worst {max(waits):.0f}")

    node = folder / "homes/agent-1"
    first_line(start("--json", "up", folder / "homes", "--peers", 0, "--relays", 0))
    (folder / "reel").mkdir()
    (folder / "reel/f").write_text("frame\n")
    admin("share", folder / "reel", "--name", "reel")
    report("a new node")
    (logs,) = (it for it in (node / "mounts").iterdir() if it.name.isdigit())
    bits = random.Random(1).getrandbits
    records = (struct.pack("<QQqqq", bits(64), bits(64), 1, 1, 1) for _ in range(RECORDS))
    (logs / "past.dates1").write_bytes(b"".join(records))
    report("the first job after an upgrade", 1)
    report("an old node")
    for _ in range(NEIGHBOURS):
        job("exec sleep 600")
    report(f"beside {NEIGHBOURS} jobs")


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as children:
        main(Path(sys.argv[1]).resolve(), Path(scratch), children)
