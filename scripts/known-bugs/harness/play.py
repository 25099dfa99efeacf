"""Plays one script in namespaces of its own, and turns what it saw into an exit code."""

import os
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn, TypeVar

CONTROL = "--control" in sys.argv
VERBOSE = "-v" in sys.argv
# Every script has a network to itself.
IP = "127.9.9.1"
CHECKOUT = Path(__file__).resolve().parents[3]
# Release 0.7 calls itself 0.6.0, so the wire's version tells them apart.
WIRES = {"0.6": "countdown/7", "0.7": "countdown/8"}

T = TypeVar("T")
Done = subprocess.CompletedProcess[Any]
# Whether the result is right, and what was seen.
Verdict = tuple[bool, str]


class SetUp(Exception):
    pass


def need(fact: T, complaint: str) -> T:
    if not fact:
        raise SetUp(complaint)
    return fact


def until(seconds: float, test: Callable[[], T], pause: float = 0.1) -> T:
    deadline = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < deadline:
        time.sleep(pause)
    return result


def why(done: Done) -> str:
    said = done.stderr if isinstance(done.stderr, str) else done.stderr.decode(errors="replace")
    return f"exit {done.returncode} {said.strip()[-300:]!r}"


def said(done: Done) -> str:
    """The exit code, and the end of all that the command printed."""
    words = done.stdout + done.stderr
    words = words if isinstance(words, str) else words.decode(errors="replace")
    return f"exit {done.returncode} {' '.join(words.split())[-300:]!r}"


def old_program(release: str) -> str:
    """Without a build of that release in OLD_PROGRAM, `run` skips the script."""
    program = os.environ.get("OLD_PROGRAM", "")
    is_that_release = program and WIRES[release] in system(program, "--version")
    need(is_that_release, f"it needs release {release} in OLD_PROGRAM")
    return program


def system(*command: object) -> str:
    done = subprocess.run([str(it) for it in command], capture_output=True, text=True)
    need(not done.returncode, f"{command[0]}: {why(done)}")
    return done.stdout


def fill(folder: Path, files: dict[str, bytes] | dict[str, str]) -> Path:
    for name, data in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_bytes(data if isinstance(data, bytes) else data.encode())
    return folder


def places_of(data: bytes, top: Path) -> list[Path]:
    """Every file below `top` that has these bytes."""
    files = (it for it in top.rglob("*") if it.is_file() and it.stat().st_size == len(data))
    return [it for it in files if it.read_bytes() == data]


def play(story: Callable[[str, Path], Verdict], in_memory: bool = False) -> NoReturn:
    """`story` gets the program and an empty folder, which may be `in_memory`."""
    if "KNOWN_BUG_FOLDER" not in os.environ:
        sys.exit(_play_alone())
    outer = Path(os.environ["KNOWN_BUG_FOLDER"])
    try:
        system("ip", "link", "set", "lo", "up")
        system("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", outer / "run")
        if in_memory:
            system("mount", "-t", "tmpfs", "-o", "size=4g,nr_inodes=4m", "tmpfs", outer / "top")
        is_right, saw = story(str(Path(sys.argv[1]).resolve()), outer / "top")
        code, saw = (0, f"right: {saw}") if is_right else (1, f"BUG: {saw}")
    except (SetUp, subprocess.TimeoutExpired) as error:
        code, saw = 2, f"set-up failed: {error}"
    except Exception:
        code, saw = 2, f"set-up failed: {traceback.format_exc()}"
    print(saw, flush=True)
    # A script's threads may still be waiting for its servers.
    os._exit(code)


def _play_alone() -> int:
    """Runs the script again. All that it starts or mounts ends with its namespaces."""
    alone = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    # The shell is the first process, and reaps orphans.
    reaper = ["bash", "-c", '"$@"; exit', "-"]
    if subprocess.call([*alone, "true"]):
        return 2
    env = {name: it for name, it in os.environ.items() if not name.lower().endswith("_proxy")}
    with tempfile.TemporaryDirectory(prefix="known-bug-") as folder:
        outer = Path(folder).resolve()
        # Some scripts run a job as another user.
        outer.chmod(0o755)
        for name in "run", "top":
            (outer / name).mkdir()
        env |= {"KNOWN_BUG_FOLDER": str(outer), "TMPDIR": str(outer / "top")}
        env["COUNTDOWN_RUNTIME_DIR"] = str(outer / "run")
        return subprocess.call([*alone, *reaper, sys.executable, *sys.argv], env=env)
