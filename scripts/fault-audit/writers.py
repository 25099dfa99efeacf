"""Jobs that `put` frames into a third share all through a run, and looks at what has arrived."""

import os
import shutil
import subprocess
import time
import zlib
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from pathlib import Path
from random import Random
from threading import Event, Lock, get_ident

from cluster import AGENTS, PATIENCE_S, Cluster, Node, Stalled, until
from new_names import NewNames

SHARE, TEAM = "frames", "farm"
# Every file's size is a multiple of this prime, so a version's total size betrays a part of one.
GRAIN = 1021
SHORT_SIZES, LONG_SIZE = [0, GRAIN, 4 * GRAIN, 30 * GRAIN], 1100 * GRAIN
FOLDER = "folder"
RECEIVERS_FOLDER, A_VERSION = "the folder", "a version"
STAGED = ".countdown-staged-"
AMPLE_DISK = 4 << 30
REST_S = 0.3
KILLED, NO_SUCH_PATH, REVOKED, EXHAUSTED, UNAVAILABLE = -9, 3, 4, 5, 6


def digest(content: bytes | None) -> str:
    return FOLDER if content is None else f"{len(content)}:{zlib.crc32(content)}"


def names_in(top: Path, path: str) -> set[str]:
    """The files and folders below `path`, as paths from `top`, without the folder's record."""
    names = set()
    for parent, folders, files in os.walk(top / path):
        folders[:] = [it for it in folders if it != ".countdown"]
        above = Path(parent).relative_to(top)
        names |= {str(above / it) for it in folders + files}
    return names


def without_hidden(names: set[str]) -> set[str]:
    """Staged and replaced files belong in the receiver's folder, and nowhere else."""
    return {it for it in names if not Path(it).name.startswith(".countdown-")}


def staged_for(top: Path, path: str, cap: str = "") -> set[str]:
    """The names of the files that wait for a commit in the folder `path`, or on the way to it."""
    folders = [Path(path), *Path(path).parents]
    hidden = (it.name for folder in folders for it in (top / folder).glob(f"{STAGED}*{cap}"))
    return {it.removeprefix(STAGED).rsplit("-", 2)[0] for it in hidden}


class Way(Enum):
    """How a job holds its capability."""

    DIRECT = auto()
    DELEGATED = auto()
    TEAM = auto()
    OVERWRITING = auto()


@dataclass(eq=False)
class Job:
    cap: str
    agent: Node
    path: str
    random: Random
    put_options: tuple[str, ...] = ()


class Writers:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random, self.top = cluster, Random(seed), cluster.folder / SHARE
        self.receiver, self.round, self.calm = cluster.admin, "", Event()
        self.pool = ThreadPoolExecutor(32)
        self.has_team = False
        self.tasks: list[Future] = []
        self.jobs: list[Job] = []
        self.doomed: list[Job] = []
        self.confirmed: list[str] = []
        self.receipts_lock = Lock()
        self.receipts: dict[Job, tuple[int, NewNames]] = {}

    def begin(self) -> None:
        self.top.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self.top], check=True)
        self.resize_disk(AMPLE_DISK)
        self.share_slates(["slate"])
        self.receiver.must("receive", SHARE)
        self.mirrors = self.cluster.copies[1:3]
        self.await_mirrors()
        words = ["grant", SHARE, "--to", AGENTS[0], "--follow", "--reads", 10**8]
        self.viewer = self.receiver.must(*words)[0]["id"]

    def resize_disk(self, size: int) -> None:
        subprocess.run(["mount", "-o", f"remount,size={size}", self.top], check=True)

    def await_mirrors(self) -> None:
        self.receiver.must("mirror", "add", SHARE, "--to", *[it.name for it in self.mirrors])

    def start(self, task: Callable, *arguments: object) -> Future:
        """The round's end waits for the task, and raises what it has raised."""
        self.tasks.append(future := self.pool.submit(task, *arguments))
        return future

    def grant(self, writes: int, way: Way = Way.DIRECT) -> Job:
        agent, path = self.random.choice(AGENTS), f"{self.round}/job-{next(self.cluster.numbers)}"
        lender = self.cluster.agents[next(it for it in AGENTS if it != agent)]
        holder = {Way.DELEGATED: lender.name, Way.TEAM: f"team:{TEAM}"}.get(way, agent)
        words = ["grant", SHARE, "--to", holder, "--path", path, "--writes", writes]
        cap = self.receiver.must(*words, *["--overwrite"] * (way is Way.OVERWRITING))[0]["id"]
        if way is Way.DELEGATED:
            cap = lender.must("delegate", cap, "--to", agent, "--writes", writes)[0]["id"]
        self.cluster.note("write_issue", cap=cap, path=path, writes=writes)
        job = Job(cap, self.cluster.agents[agent], path, Random(self.random.random()))
        if way is Way.OVERWRITING:
            job.put_options = ("--replace",)
            self.share_slates([f"{path}/f{n}" for n in range(8)], "--path", path, "--settle", "0")
        self.jobs.append(job)
        return job

    def found_team(self) -> None:
        if not self.has_team:
            self.receiver.must("team", "add", TEAM)
            for agent in AGENTS:
                self.receiver.must("team", "member", TEAM, agent)
        self.has_team = True

    def share_slates(self, names: list[str], *options: str) -> None:
        """Publishes files of the owner's own."""
        for name in names:
            (self.top / name).parent.mkdir(parents=True, exist_ok=True)
            (self.top / name).write_bytes(bytes(GRAIN))
        folders = {str(Path(name).parent): FOLDER for name in names}
        self.cluster.note("slate", files=folders | dict.fromkeys(names, digest(bytes(GRAIN))))
        self.receiver.must("share", self.top, "--name", SHARE, *options)

    def begin_round(self) -> None:
        """Starts a job that lasts, one that is revoked amid the fault, and one that runs out."""
        self.round, self.confirmed = f"round-{next(self.cluster.numbers)}", []
        self.calm.clear()
        jobs = [self.grant(writes) for writes in [10**6, 10**6, self.random.randint(1, 70)]]
        self.doomed = jobs[:1]
        for job in jobs:
            self.start(self.render, job)
        self.start(self.repeat, lambda: self.look_at_disks(self.round))
        self.start(self.repeat, self.list_versions)

    def repeat(self, look: Callable[[], None]) -> None:
        while not self.calm.wait(REST_S):
            look()

    def render(self, job: Job, rest_s: float = REST_S, long_share: float = 0.04) -> None:
        """Puts takes that partly replace earlier ones. Some are killed, and some are repeated."""
        random, first, code, frames = job.random, 0, 0, {}
        while code not in (REVOKED, EXHAUSTED) and not self.calm.is_set():
            if code == 0 or random.random() < 0.5:
                first += random.randint(0, 4)
                sizes = random.choices(SHORT_SIZES, k=4)
                sizes = [LONG_SIZE if random.random() < long_share else it for it in sizes]
                frames = {f"f{n}": random.randbytes(it) for n, it in enumerate(sizes, first)}
            life_s = random.uniform(0, 0.2) if random.random() < 0.3 else None
            code = self.put(job, frames, life_s=life_s)
            if code == 0 and random.random() < 0.4:
                self.look_at_version(job.path)
            self.calm.wait(random.uniform(0, 2 * rest_s) * (code >= 0))

    def put(
        self, job: Job, frames: dict[str, bytes | None], *options: str, life_s: float | None = None
    ) -> int:
        """Returns the exit code. `None` is a folder. The writer is killed after `life_s`."""
        local = self.cluster.folder / "sent" / job.cap
        local.mkdir(parents=True)
        for name, content in frames.items():
            (local / name).mkdir() if content is None else (local / name).write_bytes(content)
        files = {f"{job.path}/{name}": digest(content) for name, content in frames.items()}
        options += job.put_options
        words, start = ["put", job.cap, local, "--path", job.path, *options], time.monotonic_ns()
        self.cluster.note("send", cap=job.cap, files=files)
        code, told = self.run(job.agent, words, life_s)
        fields = {"start": start, "end": time.monotonic_ns(), "code": code, "told": told}
        self.cluster.note("put", cap=job.cap, files=files, **fields)
        self.confirmed.extend(files if code == 0 else [])
        shutil.rmtree(local)
        return code

    def run(self, agent: Node, words: list, life_s: float | None = None) -> tuple[int, str]:
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        with agent.spawn(words, self.cluster.readers_ip, **streams) as process:
            try:
                told = process.communicate(timeout=life_s or PATIENCE_S)[0]
            except subprocess.TimeoutExpired:
                process.kill()
                told = process.communicate()[0]
                if not life_s:
                    raise Stalled(f"the end of {words}") from None
        return process.returncode, told

    def look(self, place: str, top: Path, path: str, start: int, is_current: bool = True) -> None:
        """Records what is at `path`. If it `is_current`, it must have all that was confirmed."""
        # A listing may miss a name just as its file is replaced.
        files, names = {}, names_in(top, path)
        if place == RECEIVERS_FOLDER:
            names = without_hidden(names)
        for name in names | {it for it in self.confirmed if it.startswith(path)}:
            with suppress(FileNotFoundError):
                it = top / name
                files[name] = digest(None if it.is_dir() else it.read_bytes())
        fields = {"path": path, "start": start, "is_current": is_current}
        self.cluster.note("sight", place=place, files=files, **fields)

    def look_at_disks(self, path: str, are_mirrors_current: bool = False) -> None:
        self.look(RECEIVERS_FOLDER, self.top, path, time.monotonic_ns())
        for mirror in self.mirrors:
            copy = self.cluster.folder / f"exported-{get_ident()}"
            start = time.monotonic_ns()
            words = ["mirror", "export", SHARE, copy, *["--path", path] * bool(path)]
            code, told = self.run(mirror, words)
            fields = {"code": code, "told": told, "is_current": are_mirrors_current}
            self.cluster.note("export", node=mirror.name, **fields)
            self.look(mirror.name, copy, path, start, are_mirrors_current)
            shutil.rmtree(copy, ignore_errors=True)

    def look_at_version(self, path: str) -> bool:
        """Reads the newest version as any holder would."""
        copy, start = self.cluster.folder / "got" / (path or "all"), time.monotonic_ns()
        words = ["get", self.viewer, copy, "--delete", *["--path", path] * bool(path)]
        code, told = self.run(self.cluster.agents[AGENTS[0]], words)
        self.cluster.note("get", start=start, code=code, told=told)
        if code == NO_SUCH_PATH:
            shutil.rmtree(copy, ignore_errors=True)
        self.look(A_VERSION, copy, path, start, is_current=code in (0, NO_SUCH_PATH))
        return code == 0

    def list_versions(self) -> None:
        self.cluster.note("write_versions", versions=self.receiver.must("versions", SHARE))
        deliveries = self.receiver.call("versions", SHARE, "--deliveries")[0] or []
        self.cluster.note("deliveries", rows=deliveries)

    def revoke(self, job: Job) -> None:
        """Records the receipt, the names that the job has made or staged, and what is newest."""
        self.cluster.note("ask_to_revoke_writes", cap=job.cap)
        outstanding = self.receiver.must("revoke", job.cap)["outstanding"]
        with self.receipts_lock:
            if job not in self.receipts:
                folders = [self.top / it for it in [job.path, *Path(job.path).parents]]
                self.receipts[job] = outstanding, NewNames(folders)
        newest = max(it["number"] or 0 for it in self.receiver.must("versions", SHARE))
        self.cluster.note("newest_after_receipt", cap=job.cap, path=job.path, number=newest)
        staged = {f"{job.path}/{it}" for it in staged_for(self.top, job.path)}
        names = sorted(staged | without_hidden(names_in(self.top, job.path)))
        self.cluster.note("write_revoke", cap=job.cap, outstanding=outstanding, names=names)

    def revoke_soon(self) -> None:
        with suppress(IndexError):
            self.start(self.revoke, self.doomed.pop())

    def end_round(self) -> None:
        self.calm.set()
        while self.tasks:
            self.tasks.pop().result()
        list(self.pool.map(self.revoke, [it for it in self.jobs if it.path.startswith(self.round)]))
        self.note_leaks()

    def note_leaks(self) -> None:
        """Records the files that each job has staged between its first receipt and now."""
        leaves = {job: self.receiver.must("tree", job.cap) for job in self.receipts}
        for job, (outstanding, made) in self.receipts.items():
            # A team's member writes under a leaf of its own.
            caps = tuple(it["id"] for it in leaves[job])
            staged = [it for it in made.take() if it.startswith(STAGED) and it.endswith(caps)]
            # The receiver's own test of its disk.
            staged = [it for it in staged if not it.startswith(f"{STAGED}trial-")]
            self.cluster.note("write_leak", cap=job.cap, outstanding=outstanding, names=len(staged))
            made.close()
        self.receipts.clear()

    def finish(self) -> None:
        """Looks at all that was ever delivered, and records the group's own figures."""
        until("the staged files to be deleted", lambda: not any(self.top.rglob(f"{STAGED}*")))
        self.await_mirrors()
        self.look_at_disks("", are_mirrors_current=True)
        until("a copy of all frames", lambda: self.look_at_version(""))
        self.list_versions()
        self.cluster.note("deliveries", rows=self.receiver.must("versions", SHARE, "--deliveries"))
        for views in self.pool.map(lambda job: self.receiver.must("tree", job.cap), self.jobs):
            # A team's figures include those of its members' leaves.
            self.cluster.note("write_tree", **views[0])
