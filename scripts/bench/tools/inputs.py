"""The folders that are read. Their names and sizes are fixed, and their bytes are random."""

import fcntl
import os
import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

MIB = 1 << 20
Sizes = dict[str, int]


def frames(count: int, size: int) -> Sizes:
    return {f"plate.{1001 + number}.exr": size for number in range(count)}


def uneven(count: int, dice: random.Random) -> Sizes:
    """Compressed frames of 2 to 14 MB."""
    return {name: dice.randint(2_000_000, 14_000_000) for name in frames(count, 0)}


def small(count: int, dice: random.Random) -> Sizes:
    names = [f"d{number // 100:02}/{dice.randbytes(5).hex()}x.json" for number in range(count)]
    return {name: dice.randint(4 << 10, 32 << 10) for name in names}


def mixed(dice: random.Random) -> Sizes:
    """400 files of 256 bytes to 8 MiB, in folders of very different lengths."""
    folders = [f"asset{int(dice.paretovariate(0.7))}/v{dice.randint(1, 2)}" for _ in range(400)]
    return {f"{it}/{dice.randbytes(4).hex()}.tx": int(2 ** dice.uniform(8, 23)) for it in folders}


SHAPES: dict[str, Callable[[random.Random], Sizes]] = {
    "big": lambda _: {"movie": 2048 * MIB},
    "big-far": lambda _: {"movie": 256 * MIB},
    "frames": lambda _: frames(100, 12_000_000),
    "frames-far": lambda _: frames(24, 12_000_000),
    "uneven": lambda dice: uneven(100, dice),
    "uneven-far": lambda dice: uneven(36, dice),
    "small": lambda dice: small(10_000, dice),
    "few": lambda dice: small(200, dice),
    "mixed": mixed,
    "start": lambda _: {"note": 4096},
}


@dataclass
class Input:
    name: str
    folder: Path
    # In the order in which they are read.
    files: list[str]
    subfolders: list[str]
    size: int


def make(top: Path, name: str, is_far: bool) -> Input:
    """Writes the files that an earlier run has not left in `top`."""
    name = f"{name}-far" if is_far and f"{name}-far" in SHAPES else name
    sizes = SHAPES[name](random.Random(name))
    with open(top / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for path, size in ((top / name / it, size) for it, size in sizes.items()):
            if not path.exists() or path.stat().st_size != size:
                path.parent.mkdir(parents=True, exist_ok=True)
                with open(path, "wb") as file:
                    file.writelines(os.urandom(min(MIB, size - at)) for at in range(0, size, MIB))
    subfolders = sorted({os.path.dirname(it) for it in sizes} - {""})
    return Input(name, top / name, sorted(sizes), subfolders, sum(sizes.values()))
