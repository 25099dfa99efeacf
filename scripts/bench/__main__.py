"""Every benchmark: `python3 scripts/bench [SUITE] [ARGUMENT]...`, after `cargo build --release`.

With no suite it runs `scenarios`. `SUITE --help` says what a suite takes and needs.
"""

import os
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
SUITES = {
    "scenarios": "the main job beside a plain server, in one table",
    "overload": "whether overload feeds itself, on mirrors that pay for each packet",
    "reading": "all the figures of docs/performance.md",
    "tools": "each way to read, beside nginx, rclone and rsync",
    "node": "scattered reads, and many jobs on one render node",
    "readers": "what each way to read costs in bytes, units and processor time",
    "first-reads": "a small file at a new peer",
    "old-node": "a job's start on a node that has listed a million files",
    "commands": "the commands and the library, on small and large inputs",
    "versions": "small versions of a large share",
    "history": "`log` and `diff` in a large share with many versions",
    "writes": "`put`, beside rsync and the disk",
    "portal": "a portal, beside nginx",
    "relays": "laptops behind routers",
    "nginx": "one nginx worker, under the load of `countdown-lab bench serve`",
}
# These import the Python package.
NEED_THE_PACKAGE = {"commands", "first-reads", "node", "tools"}


def command(suite: str) -> list[str]:
    (program,) = (path for path in [*HERE.iterdir(), HERE / "tools/node.py"] if path.stem == suite)
    if program.suffix == ".sh":
        return [str(program)]
    if suite in NEED_THE_PACKAGE:
        made = subprocess.run([HERE.parent / "python-env"], stdout=subprocess.PIPE, text=True)
        if made.returncode == 0:
            return [f"{made.stdout.strip()}/python", str(program)]
    return [sys.executable, str(program)]


def main() -> None:
    words = sys.argv[1:]
    if words in (["-h"], ["--help"]):
        print(__doc__, *(f"{name:13}{about}" for name, about in SUITES.items()), sep="\n")
        return
    suite = words.pop(0) if words and words[0] in SUITES else "scenarios"
    start = command(suite)
    os.execv(start[0], [*start, *words])


main()
