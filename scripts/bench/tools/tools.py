"""One run of each tool. Those that read file by file first list the subfolders, untimed."""

import os
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from inputs import Input
from sites import RCLONE, Build, Site, serve, wait_until

PYTHON_READER = """import os, sys, time, countdown
fs, (cap, *names) = countdown.CountdownFileSystem(), sys.argv[1:]
fs.info(cap)
for folder in {os.path.dirname(name) for name in names} - {""}:
    fs.ls(f"{cap}/{folder}")
began = time.monotonic()
for name in names:
    with fs.open(f"{cap}/{name}") as file:
        while piece := file.read(1 << 20):
            sys.stdout.buffer.write(piece)
print(time.monotonic() - began, file=sys.stderr)"""


@dataclass
class Run:
    studio: Site
    reader: Site
    build: Build
    input: Input
    # Whether to compare the bytes of a tool that makes no copy, which spoils its time.
    checks: bool
    # Goes before the process that reads from the peer.
    wrapper: list[str]
    cap: str = ""
    ended: float = 0
    figures: dict[str, float] = field(default_factory=dict)

    def countdown(self, command: str, *words: str) -> list[object]:
        return [*self.build.env(), *self.wrapper, self.build.binary, command, self.cap, *words]

    @contextmanager
    def timed(self, label: str = "s") -> Iterator[None]:
        sites = {"reader cpu": self.reader, "studio cpu": self.studio} if label == "s" else {}
        before = {name: site.busy_seconds() for name, site in sites.items()}
        began = time.monotonic()
        yield
        self.ended = time.monotonic()
        self.figures[label] = self.ended - began
        self.figures |= {name: site.busy_seconds() - before[name] for name, site in sites.items()}


def print_files(run: Run, *commands: list[object]) -> str:
    """Times commands that together print all the files. Gives the last one's stderr."""
    with open("out/all" if run.checks else os.devnull, "wb") as sink, run.timed():
        said = [run.reader.run(*command, stdout=sink).stderr for command in commands]
    if run.checks:
        compare = ["sh", "-c", 'cat "$@" | cmp - "$0" >&2', Path("out/all").resolve()]
        run.reader.run(*compare, *run.input.files, cwd=run.input.folder)
        os.remove("out/all")
    return said[-1]


def copy(run: Run, *command: object) -> None:
    with run.timed():
        run.reader.run(*command, "out/copy")
    run.reader.run("sh", "-c", 'diff -rq -x .countdown "$0" out/copy >&2', run.input.folder)
    shutil.rmtree("out/copy")


def curl(base: str, names: list[str]) -> list[object]:
    Path("urls").write_text("".join(f'url="{base}{name}"\n' for name in names))
    trust = ["--cacert", "cert"] if base.startswith("https") else []
    return ["curl", "-qfsS", *trust, "--config", "urls"]


def read_folder(run: Run, folder: object, threads: int) -> None:
    command = [Path("read-files").resolve(), threads, *run.input.files]
    command = ["env", f"ORIGINALS={run.input.folder}", *command] if run.checks else command
    if run.input.subfolders:
        with run.timed("find s"):
            run.reader.run("find", cwd=folder)
    for label in ["s", "again s"] if run.input.subfolders else ["s"]:
        with run.timed(label):
            run.reader.run(*command, cwd=folder)


def cat(run: Run) -> None:
    print_files(run, *(run.countdown("cat", name) for name in run.input.files))


def get(run: Run) -> None:
    copy(run, *run.countdown("get"))


def gateway(run: Run) -> None:
    with run.reader.running(*run.countdown("gateway")) as url:
        if run.input.subfolders:
            run.reader.run(*curl(url, [f"{it}/" for it in run.input.subfolders]))
        print_files(run, curl(url, run.input.files))


def library(run: Run, *program: object) -> None:
    """The program times itself, which leaves out its own start."""
    command = [*run.build.env(), *run.wrapper, *program, run.cap, *run.input.files]
    run.figures["s"] = float(print_files(run, command).split()[0])


def python(run: Run) -> None:
    library(run, sys.executable, "-c", PYTHON_READER)


def rust(run: Run) -> None:
    library(run, run.build.example, run.build.folder / "agent-1")


def mount(run: Run, threads: int = 1) -> None:
    with run.reader.running(*run.countdown("mount", "mnt", "--foreground")):
        read_folder(run, "mnt", threads)


def nginx(run: Run) -> None:
    url = f"https://{serve(run.studio, 'nginx')}/{run.input.name}/"
    print_files(run, curl(url, run.input.files))


def rclone(run: Run, command: str) -> list[str]:
    url = f"--webdav-url=https://{serve(run.studio, 'rclone')}"
    options = [url, "--ca-cert=cert", f":webdav:{run.input.name}"]
    return ["env", "RCLONE_WEBDAV_PACER_MIN_SLEEP=0", *RCLONE, command, *options]


def rclone_mount(run: Run, threads: int = 1) -> None:
    with run.reader.spawn(*rclone(run, "mount"), "mnt", "--read-only") as child:
        try:
            wait_until("rclone has mounted", lambda: os.path.ismount("mnt"))
            read_folder(run, "mnt", threads)
        finally:
            child.terminate()


def rsync(run: Run) -> None:
    copy(run, "rsync", "-a", f"rsync://{serve(run.studio, 'rsync')}/inputs/{run.input.name}/")


OURS: dict[str, Callable[[Run], None]] = {
    "cat": cat,
    "get": get,
    "gateway": gateway,
    "python": python,
    "rust": rust,
    "mount": mount,
    "mount4": partial(mount, threads=4),
    "follow": mount,
}
OTHERS: dict[str, Callable[[Run], None]] = {
    "nginx": nginx,
    "rclone": rclone_mount,
    "rclone4": partial(rclone_mount, threads=4),
    "rclone-copy": lambda run: copy(run, *rclone(run, "copy")),
    "rsync": rsync,
    "local": lambda run: read_folder(run, run.input.folder, 1),
}
