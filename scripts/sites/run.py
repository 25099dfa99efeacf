#!/usr/bin/env python3
"""Plays scenarios across sites, and prints their figures. Exits with 1 if one misses its target.

    cargo build --release -p countdown -p countdown-client --bins --example paced-reads
    sudo scripts/sites/run.py target/release/countdown [SCENARIO...]

Each scenario has process, mount and network namespaces of its own, so nothing outlives it or
leaves them. They run side by side, and need about four cores each.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from scenarios import SCENARIOS, Bench
from world import NOBODY

BY_NAME = {scenario.__name__: scenario for scenario in SCENARIOS}
UNSHARE = ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "--net"]


def play(binary: Path, name: str, folder: Path) -> bool:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", folder], check=True)
    os.chown(folder, NOBODY, NOBODY)
    # That user may not be able to reach the checkout.
    (folder / "examples").mkdir()
    shutil.copy(binary.parent / "examples/paced-reads", folder / "examples")
    binary = Path(shutil.copy(binary, folder))
    figures = list(BY_NAME[name](Bench(binary, folder)))
    shown = (f"{it.name} {it.value:.4g}{'' if it.holds else ' MISSED'}" for it in figures)
    print(f"{name}: {'; '.join(shown)}", flush=True)
    return all(it.holds for it in figures)


def play_apart(binary: Path, name: str) -> bool:
    with tempfile.TemporaryDirectory(prefix="sites-") as folder:
        words = [sys.executable, __file__, "--inside", folder, str(binary), name]
        return subprocess.run([*UNSHARE, *words]).returncode == 0


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).resolve())
    parser.add_argument("scenarios", nargs="*", help=f"any of {', '.join(BY_NAME)}")
    parser.add_argument("--at-once", type=int, default=3)
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    given = parser.parse_intermixed_args()
    if unknown := set(given.scenarios) - set(BY_NAME):
        parser.error(f"no such scenario: {', '.join(unknown)}")
    if given.inside:
        return play(given.binary, given.scenarios[0], given.inside)
    with ThreadPoolExecutor(given.at_once) as pool:
        names = given.scenarios or BY_NAME
        return all(list(pool.map(lambda name: play_apart(given.binary, name), names)))


if __name__ == "__main__":
    sys.exit(not main())
