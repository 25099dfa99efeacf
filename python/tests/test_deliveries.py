"""A delivery holds just what is in its folder, whoever wrote it. A transaction is refused."""

import asyncio
import mmap
import multiprocessing
import os
import queue
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from contextvars import copy_context
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import fsspec
import pyarrow
import pyarrow.parquet
import pytest
from conftest import PATIENCE_SECONDS, Cluster

import countdown
from countdown import CountdownFileSystem, DeniedError, ExhaustedError

LAYERS = ["", "simplecache::", "filecache::", "blockcache::"]
pytestmark = pytest.mark.filterwarnings(
    "ignore:.*are kept in", "ignore:.*fork.*:DeprecationWarning"
)


@pytest.fixture(autouse=True)
def temporary(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Path:
    (tmp_path / "tmp").mkdir()
    monkeypatch.setenv("TMPDIR", str(tmp_path / "tmp"))
    return tmp_path / "tmp"


def names_in(folder: Path) -> set[str]:
    return {it.name for it in folder.glob("*")}


def write(path: Path) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(path.name)


def by_url(url: object, **options: Any) -> None:
    with fsspec.open(str(url), "wb", **options) as file:
        file.write(b"x")


def in_thread(*call: Any) -> Any:
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(*call).result()


def in_task(path: Path) -> None:
    async def task() -> None:
        write(path)

    asyncio.run(task())


def in_fork(path: Path) -> None:
    worker = multiprocessing.get_context("fork").Process(target=write, args=[path])
    worker.start()
    worker.join()


def as_dataset(path: Path) -> None:
    table = pyarrow.table({"shot": [1, 2], "frames": [24, 48]})
    pyarrow.parquet.write_to_dataset(table, path, partition_cols=["shot"])


WRITERS: dict[str, Callable[[Path], object]] = {
    "own": write,
    "thread": lambda path: in_thread(write, path),
    "task": in_task,
    "fork": in_fork,
    "program": lambda path: subprocess.run(["touch", path], check=True),
    "url": lambda path: in_thread(by_url, f"file://{path}"),
    "keyword": lambda path: by_url(path, auto_mkdir=True),
    "dataset": as_dataset,
}


@contextmanager
def failing(cap: str, path: str = "out", **options: Any) -> Iterator[Path]:
    with pytest.raises(KeyError), countdown.delivery(cap, path, **options) as folder:
        yield folder
        raise KeyError


def run_python(program: str) -> subprocess.CompletedProcess[str]:
    words = [sys.executable, "-c", f"import countdown, os, sys\nif True:{program}"]
    return subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_SECONDS)


def test_the_files_of_every_writer_arrive_at_a_clean_end(writer: str, source: Path) -> None:
    with countdown.delivery(writer, "out/v1") as folder:
        for name, work in WRITERS.items():
            work(folder / name)
        assert folder.parent.stat().st_mode & 0o777 == 0o700
        assert not (source / "out").exists()
    assert names_in(source / "out/v1") == set(WRITERS)
    assert pyarrow.parquet.read_table(source / "out/v1/dataset").num_rows == 2


def test_a_failure_delivers_none_of_them_and_names_where_they_are(
    writer: str, source: Path
) -> None:
    with pytest.warns(match="nothing was delivered") as told, failing(writer) as folder:
        for name, work in WRITERS.items():
            work(folder / name)
    [kept] = re.findall("kept in (.*)", "\n".join(str(it.message) for it in told))
    assert names_in(Path(kept)) == set(WRITERS)
    assert not (source / "out").exists()


def test_a_database_is_delivered_once_it_is_closed(writer: str, source: Path) -> None:
    duckdb = pytest.importorskip("duckdb")
    with pytest.raises(ValueError, match="still open"), countdown.delivery(writer) as folder:
        unclosed = duckdb.connect(folder / "shots.db")
    unclosed.close()
    with countdown.delivery(writer) as folder, duckdb.connect(folder / "shots.db") as database:
        database.sql("create table frames as from range(24)")
    with duckdb.connect(source / "shots.db", read_only=True) as database:
        assert database.sql("select count(*) from frames").fetchall() == [(24,)]


@pytest.mark.parametrize("layer", LAYERS)
def test_a_failure_leaves_what_unrelated_threads_and_tasks_write(
    fs: CountdownFileSystem, writer: str, source: Path, layer: str
) -> None:
    async def task() -> None:
        by_url(f"{layer}countdown://{writer}/out/task")

    with failing(writer) as folder:
        write(folder / "failed")
        in_thread(fs.pipe_file, f"{writer}/out/thread", b"x")
        asyncio.run(task())
    assert names_in(source / "out") == {"thread", "task"}


@pytest.mark.parametrize("end", [failing, countdown.delivery])
def test_a_late_worker_fails_even_if_it_makes_its_folders(
    writer: str, source: Path, end: Any
) -> None:
    with end(writer, "out") as folder:
        write(folder / "early")
    for late in folder / "late", folder / "deep/late":
        with pytest.raises((FileExistsError, NotADirectoryError)):
            in_thread(write, late)
    assert names_in(source / "out") == (set() if end is failing else {"early"})


def write_in_two_steps(folder: Path, go: Path) -> None:
    write(folder / "first")
    while not go.exists():
        time.sleep(0.01)
    if go.read_text() == "fail":
        sys.exit(1)
    write(folder / "second")


class OwnPool(Executor):
    """Like joblib's, it is none of the standard pools, and keeps a worker that is no daemon."""

    def __init__(self) -> None:
        self.tasks: queue.Queue[Any] = queue.Queue()
        self.worker = threading.Thread(target=self.work)
        self.worker.start()

    def work(self) -> None:
        for future, task in iter(self.tasks.get, None):
            future.set_result(task())

    def submit(self, task: Any, /, *_: Any, **__: Any) -> Future[Any]:
        future: Future[Any] = Future()
        self.tasks.put((future, task))
        return future

    def shutdown(self, *_: Any, **__: Any) -> None:
        self.tasks.put(None)
        self.worker.join()


def start_worker(kind: str, stack: ExitStack, *arguments: Path) -> None:
    """``stack`` waits for its end."""
    work, fork = partial(write_in_two_steps, *arguments), multiprocessing.get_context("fork")
    if kind in ("thread", "process"):
        worker = threading.Thread(target=work) if kind == "thread" else fork.Process(target=work)
        worker.start()
        stack.callback(worker.join)
    elif kind in ("threads", "processes"):
        executor = ThreadPoolExecutor(1) if kind == "threads" else ProcessPoolExecutor(1, fork)
        stack.enter_context(executor).submit(work)
    elif kind == "program":
        idle = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
        script = 'echo > "$0/first"; until [ -e "$1" ]; do sleep 0.01; done; '
        script += '[ "$(cat "$1")" != fail ] && echo > "$0/second"'
        stack.enter_context(idle)
        stack.enter_context(subprocess.Popen(["sh", "-c", script, *arguments]))
    elif kind == "own pool":
        stack.enter_context(fork.Manager())
        stack.enter_context(OwnPool()).submit(work)
    elif kind == "task of a task":
        threads = stack.enter_context(ThreadPoolExecutor(1))
        threads.submit(threads.submit, work).result()
    elif kind == "thread of a thread":
        starter = threading.Thread(target=start_worker, args=("thread", stack, *arguments))
        starter.start()
        starter.join()
    else:
        pool = stack.enter_context(fork.Pool(1))
        getattr(pool, kind)(partial(write_in_two_steps, arguments[0]), arguments[1:])


WORKERS = ["thread", "process", "threads", "processes", "map_async", "imap_unordered"]
WORKERS += ["program", "own pool", "task of a task", "thread of a thread"]
FAILING_WORKERS = ["process", "program", "thread", "threads"]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
@pytest.mark.parametrize("kind", WORKERS)
def test_a_worker_that_is_between_two_files_fails_it(
    cluster: Cluster, writer: str, source: Path, tmp_path: Path, monkeypatch: Any, kind: str
) -> None:
    monkeypatch.setattr("countdown._workers.PATIENCE_SECONDS", 0)
    with (
        ExitStack() as stack,
        pytest.raises(ValueError, match="had finished") as raised,
        countdown.delivery(writer, "out") as folder,
    ):
        start_worker(kind, stack, folder, tmp_path / "go")
        stack.callback(write, tmp_path / "go")
        cluster.eventually((folder / "first").stat, FileNotFoundError)
    assert names_in(raised.value.kept_folder) == {"first"}
    assert not (source / "out").exists()


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
@pytest.mark.parametrize(
    ("kind", "end"),
    [(it, "go") for it in WORKERS] + [(it, "fail") for it in FAILING_WORKERS],
)
def test_its_end_waits_for_a_worker_that_is_nearly_done_and_for_no_idle_pool(
    writer: str, source: Path, tmp_path: Path, monkeypatch: Any, kind: str, end: str
) -> None:
    def let_it_go_on(seconds: float) -> None:
        """Only the block's wait ends the worker's."""
        write(tmp_path / end)
        (tmp_path / end).rename(tmp_path / "signal")
        time.sleep(seconds)

    clock = SimpleNamespace(monotonic=time.monotonic, sleep=let_it_go_on)
    monkeypatch.setattr("countdown._workers.time", clock)
    monkeypatch.setattr("countdown._workers.PATIENCE_SECONDS", PATIENCE_SECONDS)
    with ExitStack() as stack:
        if end == "fail":
            stack.enter_context(pytest.raises(ValueError, match="had finished"))
        with countdown.delivery(writer, "out") as folder:
            start_worker(kind, stack, folder, tmp_path / "signal")
            stack.callback(let_it_go_on, 0)
    assert names_in(source / "out") == (set() if end == "fail" else {"first", "second"})


def test_deliveries_that_overlap_end_each_by_itself(writer: str, source: Path) -> None:
    def job(name: str, end: Any) -> None:
        with end(writer, "out") as folder:
            write(folder / name)

    async def task(name: str, end: Any) -> None:
        with end(writer, "out") as folder:
            await asyncio.sleep(0)
            write(folder / name)
            await asyncio.sleep(0)

    async def tasks() -> None:
        await asyncio.gather(task("failed-task", failing), task("task", countdown.delivery))

    with failing(writer) as outer:
        in_thread(job, "thread", countdown.delivery)
        job("inner", countdown.delivery)
        asyncio.run(tasks())
        write(outer / "failed")
    with countdown.delivery(writer, "out") as outer:
        in_thread(job, "failed-thread", failing)
        write(outer / "outer")
    assert names_in(source / "out") == {"thread", "inner", "task", "outer"}


def test_a_replacement_waits_for_the_end(cluster: Cluster, writer: str, source: Path) -> None:
    share = cluster.run("admin", "show", writer)["share"]
    words = "grant", share, "--to", "agent-1", "--writes", 99, "--overwrite"
    cap = cluster.run("admin", *words)[0]["id"]
    with failing(cap, "", replace=True) as folder:
        (folder / "plate").write_text("bad")
    with pytest.raises(ValueError, match="plate"), countdown.delivery(cap) as folder:
        (folder / "plate").write_text("unasked")
    assert (source / "plate").read_text() == "plate"
    with countdown.delivery(cap, replace=True) as folder:
        (folder / "plate").write_text("good")
    assert (source / "plate").read_text() == "good"


def test_a_shorter_retake_names_the_old_tail_or_trims_it(writer: str, source: Path) -> None:
    def take(frames: int, **options: Any) -> None:
        with countdown.delivery(writer, "out", **options) as folder:
            for number in range(frames):
                (folder / f"b.{1001 + number}.exr").write_text(str(frames))

    take(4)
    with pytest.warns(match="from out/b.1003.exr to out/b.1004.exr"):
        take(2)
    take(2, trim="out/b.####.exr", message="-2 frames")
    assert {it.name for it in source.glob("out/b.*")} == {"b.1001.exr", "b.1002.exr"}


@contextmanager
def mapped(path: Path) -> Iterator[None]:
    with path.open("r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    with mapping:
        yield


@contextmanager
def held_by_a_child(path: Path) -> Iterator[None]:
    with path.open("ab") as file:
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=file)
    with child:
        yield


@pytest.mark.parametrize("hold", [lambda path: path.open("ab"), mapped, held_by_a_child])
def test_a_file_that_is_still_open_fails_it(writer: str, source: Path, hold: Any) -> None:
    with (
        ExitStack() as holding,
        pytest.raises(ValueError, match="half` is still open") as raised,
        countdown.delivery(writer, "out") as folder,
    ):
        write(folder / "whole")
        write(folder / "half")
        holding.enter_context(hold(folder / "half"))
    assert names_in(raised.value.kept_folder) == {"whole", "half"}
    assert not (source / "out").exists()


def test_a_reader_and_the_children_of_other_threads_do_not(writer: str, source: Path) -> None:
    is_over = threading.Event()

    def start_children() -> None:
        while not is_over.is_set():
            subprocess.run(["true"], check=True)

    with ThreadPoolExecutor(1) as pool, ExitStack() as stack:
        stack.callback(is_over.set)
        pool.submit(start_children)
        for number in range(5):
            with countdown.delivery(writer, "out") as folder:
                write(folder / str(number))
                stack.enter_context((folder / str(number)).open())
    assert len(names_in(source / "out")) == 5


def test_what_a_straggler_adds_while_it_is_sent_is_kept_and_fails_it(
    cluster: Cluster, writer: str
) -> None:
    def add_once_it_is_sent() -> None:
        def is_listed() -> None:
            assert (kept / "frame").stat().st_atime > 1

        try:
            cluster.eventually(is_listed, (AssertionError, FileNotFoundError))
            write(kept / "late")
        finally:
            os.kill(cluster.pid("admin"), signal.SIGCONT)

    outside = copy_context()
    with (
        ThreadPoolExecutor(1) as pool,
        pytest.raises(ValueError, match="late` was written after") as raised,
        countdown.delivery(writer, "out") as folder,
    ):
        kept = folder.with_name("kept")
        if os.statvfs(folder).f_flag & os.ST_NOATIME:
            pytest.skip("this disk does not show when a file is read")
        write(folder / "frame")
        os.utime(folder / "frame", (1, 1))
        cluster.pause("admin")
        # The block would wait for a task of its own.
        outside.run(pool.submit, add_once_it_is_sent)
    assert names_in(raised.value.kept_folder) == {"frame", "late"}


def test_a_block_that_leaves_no_file_fails(writer: str, source: Path) -> None:
    with pytest.raises(ValueError, match="no file"), countdown.delivery(writer, "out") as folder:
        (folder / "sh010").mkdir()
    assert not (source / "out").exists()


def test_no_block_runs_in_vain(cluster: Cluster, writer: str, temporary: Path) -> None:
    share = cluster.run("admin", "show", writer)["share"]

    def grant(*words: object) -> str:
        return cluster.run("admin", "grant", share, "--to", "agent-1", *words)[0]["id"]

    narrow, revoked = grant("--writes", 9, "--path", "sh010/out"), grant("--writes", 9)
    cluster.run("admin", "revoke", revoked)
    for cap, path, error in [
        (grant("--reads", 9), "", DeniedError),
        (revoked, "", DeniedError),
        (narrow, "sh020", DeniedError),
        (narrow, "sh010/out/../up", ValueError),
    ]:
        with pytest.raises(error), countdown.delivery(cap, path):
            pytest.fail("the block ran")
    assert not names_in(temporary)
    with countdown.delivery(narrow, "sh010/") as folder:
        write(folder / "out/frame")


def test_a_refused_delivery_can_be_put_later(
    cluster: Cluster, fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    share = cluster.run("admin", "show", writer)["share"]
    cap = cluster.run("admin", "grant", share, "--to", "agent-1", "--writes", 3)[0]["id"]
    with pytest.raises(ExhaustedError) as raised, countdown.delivery(cap, "out") as folder:
        for name in "abcd":
            write(folder / name)
    cluster.run("admin", "top-up", cap, "--writes", 99)
    fs.put(raised.value.kept_folder, f"{cap}/out", recursive=True)
    assert names_in(source / "out") == set("abcd")


@pytest.mark.parametrize(
    ("ending", "code"), [("sys.exit(0)", 1), ("sys.exit(3)", 3), ("os.kill(os.getpid(), 9)", -9)]
)
def test_a_program_that_ends_in_the_block_fails_and_keeps_its_files(
    cluster: Cluster, writer: str, source: Path, temporary: Path, ending: str, code: int
) -> None:
    done = run_python(f"""
        with countdown.delivery({writer!r}, "out") as folder:
            (folder / "frame").write_text("x")
            {ending}""")

    def is_kept() -> None:
        assert list(temporary.glob("*/kept/frame"))

    cluster.eventually(is_kept, AssertionError)
    assert (done.returncode, (source / "out").exists()) == (code, False)


def test_a_fork_that_leaves_the_block_ends_nothing_and_a_success_leaves_nothing_behind(
    writer: str, source: Path, temporary: Path
) -> None:
    done = run_python(f"""
        with countdown.delivery({writer!r}, "out") as folder:
            if os.fork() == 0:
                (folder / "child").write_text("x")
                sys.exit(0)
            assert os.wait()[1] == 0
            (folder / "parent").write_text("x")""")
    assert (done.returncode, done.stderr) == (0, "")
    assert names_in(source / "out") == {"child", "parent"}
    assert not names_in(temporary)


@pytest.mark.parametrize("layer", [*LAYERS, "dir::"])
def test_a_transaction_fails_at_once_and_names_its_replacement(
    writer: str, source: Path, layer: str
) -> None:
    fs = fsspec.url_to_fs(f"countdown://{writer}")[0]
    if layer:
        fs = fsspec.filesystem(layer[:-2], fs=fs, **{"path": writer} if layer == "dir::" else {})
    with pytest.raises(ValueError, match=r"countdown\.delivery"), fs.transaction:
        pytest.fail("the block ran")
    for start in fs.start_transaction, fs.transaction.start, fs.end_transaction:
        with pytest.raises(ValueError, match=r"countdown\.delivery"):
            start()
    fs.pipe_file("later" if layer == "dir::" else f"{writer}/later", b"x")
    assert (source / "later").exists()


def test_other_filesystems_keep_their_transactions(fs: CountdownFileSystem, tmp_path: Path) -> None:
    assert hasattr(fs, "transaction")
    folder = fsspec.filesystem("dir", path=str(tmp_path), fs=fsspec.filesystem("file"))
    with folder.transaction:
        folder.pipe_file("f", b"x")
    assert (tmp_path / "f").exists()


def test_a_library_may_put_a_transaction_around_one_file(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    lightning: dict[str, Any] = {"__name__": "lightning.fabric.utilities.cloud_io"}
    save = "with fs.transaction, fs.open(path, 'wb') as file: file.write(b'weights'); then()"
    exec(f"def _atomic_save(fs, path, then):\n {save}", lightning)
    lightning["_atomic_save"](fs, f"{writer}/out/whole", int)
    with pytest.raises(ZeroDivisionError):
        lightning["_atomic_save"](fs, f"{writer}/out/half", lambda: 1 / 0)
    assert names_in(source / "out") == {"whole"}
