"""A transaction leaves the files that it would on a local disk, and loses none in silence."""

import asyncio
import multiprocessing
import re
import subprocess
import sys
import tempfile
import threading
import warnings
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any

import fsspec
import pyarrow
import pyarrow.parquet
import pytest

from countdown import CountdownFileSystem


@dataclass
class Write:
    """Writes files that hold their own names into ``folder``. They arrive in ``arrivals``."""

    fs: Any
    folder: str
    arrivals: Path

    def __call__(self, name: str) -> None:
        with self.open(name):
            pass

    def open(self, name: str) -> Any:
        file = self.fs.open(f"{self.folder}/{name}", "wb")
        file.write(name.encode())
        return file

    def by_url(self, name: str, **options: Any) -> None:
        with fsspec.open(
            self.fs.unstrip_protocol(f"{self.folder}/{name}"), "wb", **options
        ) as file:
            file.write(name.encode())

    def dataset(self, name: str) -> None:
        table = pyarrow.table({"shot": [1, 2], "frames": [24, 48]})
        path = f"{self.folder}/{name}"
        pyarrow.parquet.write_to_dataset(table, path, partition_cols=["shot"], filesystem=self.fs)

    def arrived(self) -> set[str]:
        files = (it for it in self.arrivals.rglob("*") if it.is_file())
        return {it.relative_to(self.arrivals).parts[0] for it in files}


@contextmanager
def failing(fs: Any) -> Iterator[None]:
    with suppress(KeyError), fs.transaction:
        yield
        raise KeyError


def in_thread(*call: Any) -> Any:
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(*call).result()


def in_a_worker(fs: Any, write: Write) -> None:
    async def job() -> None:
        fs.start_transaction()
        write("frame")
        await asyncio.to_thread(fs.end_transaction)
        write("log")

    asyncio.run(job())


def in_an_older_thread(fs: Any, write: Write) -> None:
    with ThreadPool(1) as older:
        fs.start_transaction()
        write("frame")
        older.apply(fs.end_transaction)


def after_its_coroutine(fs: Any, write: Write) -> None:
    async def begin() -> None:
        fs.start_transaction()
        write("frame")

    asyncio.run(begin())
    fs.end_transaction()


def twice(fs: Any, write: Write) -> None:
    with fs.transaction:
        write("frame")
        own = fs.start_transaction()
        write("log")
        own.complete()
        # Some releases of fsspec raise this.
        with suppress(AttributeError):
            own.complete(commit=False)


def not_inside_a_block(fs: Any, write: Write) -> None:
    with fs.transaction:
        write("frame")
        fs.start_transaction()
        write("failed")


def by_a_rollback(fs: Any, write: Write) -> None:
    fs.start_transaction()
    write("failed")
    fs.transaction.complete(commit=False)


def after_a_second_start(fs: Any, write: Write) -> None:
    for name in "failed", "frame":
        fs.transaction.start()
        write(name)
    fs.end_transaction()


def by_a_wrapper(fs: Any, write: Write) -> None:
    for name, error in ("frame", None), ("failed", KeyError()):
        fs.transaction.__enter__()
        write(name)
        fs.transaction.__exit__(error and type(error), error, None)


def a_start_as_a_block(fs: Any, write: Write) -> None:
    with fs.start_transaction():
        write("frame")
        assert not write.arrived()


def blocks_in_a_block(fs: Any, write: Write) -> None:
    with fs.transaction:
        write("outer")
        with fs.transaction:
            write("inner")
        with failing(fs):
            write("failed")


def a_block_in_a_failed_block(fs: Any, write: Write) -> None:
    with failing(fs), fs.transaction:
        write("inner")


def a_block_after_a_start(fs: Any, write: Write) -> None:
    fs.start_transaction()
    write("outer")
    with fs.transaction:
        write("inner")
    assert write.arrived() == {"inner"}
    with failing(fs):
        write("failed")
    fs.end_transaction()


def a_pool_across_two_starts(fs: Any, write: Write) -> None:
    fs.start_transaction()
    with ThreadPool(1) as pool:
        fs.start_transaction()
        pool.apply(write, ["frame"])
        fs.end_transaction()
        pool.apply(write, ["log"])


def old_and_new_threads(fs: Any, write: Write) -> None:
    with ThreadPool(1) as older, failing(fs):
        older.apply(write, ["old"])
        in_thread(write, "new")
        write("own")


def a_callback(fs: Any, write: Write) -> None:
    go = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(int).result()
        with failing(fs):
            pool.submit(go.wait).add_done_callback(lambda _: write("failed"))
            go.set()
            pool.submit(int).result()


def across_a_pools_tasks(fs: Any, write: Write) -> None:
    with ThreadPoolExecutor(1) as pool:
        pool.submit(fs.start_transaction).result()
        pool.submit(write, "failed").result()
        pool.submit(lambda: fs.transaction.complete(False)).result()


def datasets(fs: Any, write: Write) -> None:
    with failing(fs):
        write.dataset("failed")
    with fs.transaction:
        write.dataset("whole")


def a_fork(fs: Any, write: Write) -> None:
    with failing(fs):
        worker = multiprocessing.get_context("fork").Process(target=write, args=["fork"])
        worker.start()
        worker.join()


def urls(fs: Any, write: Write) -> None:
    with failing(fs):
        write.by_url("plain")
        write.by_url("keyword", replace=True)
        in_thread(write.by_url, "thread")


def urls_in_a_task(fs: Any, write: Write) -> None:
    async def job() -> None:
        urls(fs, write)

    asyncio.run(job())


def tasks(fs: Any, write: Write) -> None:
    async def other() -> None:
        write("shared")
        write.by_url("url")

    with failing(fs):
        asyncio.run(other())


def an_end_in_a_task(fs: Any, write: Write) -> None:
    async def finish() -> None:
        type(fs)().end_transaction()

    fs.start_transaction()
    write("frame")
    asyncio.run(finish())


def an_object_of_its_own(fs: Any, write: Write) -> None:
    with failing(type(fs)(skip_instance_cache=True)):
        write.by_url("url")


def an_object_with_a_keyword(fs: Any, write: Write) -> None:
    with failing(type(fs)(replace=True)):
        write("plain")
    with failing(fs):
        replace(write, fs=type(fs)(replace=True))("keyword")


def attempt(fs: Any, write: Write, name: str) -> None:
    fs.start_transaction()
    write(name)
    if name != "failed":
        fs.end_transaction()


def a_retry_in_a_task(fs: Any, write: Write) -> None:
    async def job(name: str) -> None:
        attempt(fs, write, name)

    asyncio.run(job("failed"))
    asyncio.run(job("frame"))


def retries_in_a_pool(fs: Any, write: Write) -> None:
    with ThreadPool(1) as pool:
        pool.apply(attempt, [fs, write, "failed"])
        with fs.transaction:
            write("frame")
        write("log")
        assert write.arrived() == {"frame", "log"}
        pool.apply(attempt, [fs, write, "next"])


def overlapping_starts(fs: Any, write: Write) -> None:
    fs.start_transaction()
    write("first")
    with ThreadPool(1) as pool:
        pool.apply(fs.start_transaction)
        pool.apply(write, ["second"])
        try:
            fs.transaction.complete(commit=False)
        finally:
            pool.apply(fs.end_transaction)


def an_overtaken_start(fs: Any, write: Write) -> None:
    own = fs.start_transaction()
    write("first")
    in_thread(attempt, fs, write, "second")
    own.complete()


def a_handed_start(fs: Any, write: Write) -> None:
    async def finish() -> None:
        with own:
            write("last")

    own = fs.start_transaction()
    write("first")
    asyncio.run(finish())
    fs.end_transaction()


def a_handed_start_that_fails(fs: Any, write: Write) -> None:
    def finish() -> None:
        with suppress(KeyError), own:
            write("last")
            raise KeyError

    own = fs.start_transaction()
    write("first")
    in_thread(finish)


def a_replaced_start_as_a_block(fs: Any, write: Write) -> None:
    own = fs.start_transaction()
    write("first")
    in_thread(fs.start_transaction)
    with own:
        write("last")


def a_start_as_a_forks_block(fs: Any, write: Write) -> None:
    def finish() -> None:
        with own:
            write("fork")

    own = fs.start_transaction()
    write("failed")
    worker = multiprocessing.get_context("fork").Process(target=finish)
    worker.start()
    worker.join()
    own.complete(commit=False)


def an_overtaken_rollback(fs: Any, write: Write) -> None:
    def helper() -> None:
        with fs.transaction:
            write("log")

    own = fs.start_transaction()
    in_thread(helper)
    write("failed")
    own.complete(commit=False)


def a_rollback_during_anothers_start(fs: Any, write: Write) -> None:
    own = fs.start_transaction()
    write("first")
    other = in_thread(fs.start_transaction)
    write("failed")
    try:
        own.complete(commit=False)
    finally:
        other.complete()


def a_rollback_after_a_second_start(fs: Any, write: Write) -> None:
    own = fs.start_transaction()
    write("failed")
    fs.start_transaction()
    write("frame")
    own.complete(commit=False)
    fs.end_transaction()


def overlapping_threads(fs: Any, write: Write) -> None:
    with fs.transaction:
        write("first")
        in_thread(a_start_as_a_block, fs, write)


def overlapping_tasks(fs: Any, write: Write) -> None:
    async def other() -> None:
        with suppress(ValueError), fs.transaction:
            write("second")

    with fs.transaction:
        write("first")
        asyncio.run(other())


def a_strangers_rollback(fs: Any, write: Write) -> None:
    with fs.transaction:
        write("frame")
        with suppress(ValueError):
            in_thread(fs.transaction.complete, False)


def open_at_a_failure(fs: Any, write: Write) -> None:
    with failing(fs):
        file = in_thread(write.open, "open")
    in_thread(file.close)


def open_at_the_end(fs: Any, write: Write) -> None:
    with suppress(ValueError), fs.transaction:
        write("frame")
        file = in_thread(write.open, "open")
    in_thread(file.close)


# A story; the files that it leaves; those on a local disk, if they differ; the files that
# a warning or an error names, with `+` if their bytes are kept; and the error that ends it.
STORIES = [
    (in_a_worker, "frame log", None, "", ""),
    (in_an_older_thread, "frame", None, "", ""),
    (after_its_coroutine, "frame", None, "", ""),
    (twice, "frame log", None, "", ""),
    (not_inside_a_block, "frame", None, "failed", ""),
    (by_a_rollback, "", None, "failed", ""),
    (after_a_second_start, "frame", None, "failed", ""),
    (by_a_wrapper, "frame", None, "failed", ""),
    (a_start_as_a_block, "frame", None, "", ""),
    (blocks_in_a_block, "outer inner", "inner", "failed", ""),
    (a_block_in_a_failed_block, "", "inner", "inner", ""),
    (a_block_after_a_start, "outer inner", "inner", "failed", ""),
    (a_pool_across_two_starts, "frame log", None, "", ""),
    (old_and_new_threads, "", None, "old+ new+ own", ""),
    (a_callback, "", None, "failed+", ""),
    (across_a_pools_tasks, "", None, "failed", ""),
    (datasets, "whole", "failed whole", "failed+", ""),
    (a_fork, "fork", "", "", ""),
    (urls, "keyword thread", None, "plain keyword thread", ""),
    (urls_in_a_task, "keyword thread", None, "plain keyword thread", ""),
    (tasks, "", None, "shared+ url+", ""),
    (an_end_in_a_task, "frame", None, "", ""),
    (an_object_of_its_own, "url", None, "url", ""),
    (an_object_with_a_keyword, "plain keyword", None, "plain keyword", ""),
    (a_retry_in_a_task, "frame", None, "failed+", ""),
    (retries_in_a_pool, "frame log next", None, "failed+", ""),
    (overlapping_starts, "second", "", "first+", "replaced this transaction"),
    (an_overtaken_start, "first second", None, "", ""),
    (a_handed_start, "first last", "last", "", ""),
    (a_handed_start_that_fails, "", None, "first+ last", ""),
    (a_replaced_start_as_a_block, "first last", "", "", ""),
    (a_start_as_a_forks_block, "fork", None, "failed", ""),
    (an_overtaken_rollback, "log failed", None, "log failed", "replaced this transaction"),
    (
        a_rollback_during_anothers_start,
        "failed",
        None,
        "first+ failed",
        "replaced this transaction",
    ),
    (a_rollback_after_a_second_start, "frame", "", "failed frame", ""),
    (overlapping_threads, "", "first frame", "first", "another thread or task"),
    (overlapping_tasks, "first", "second", "", ""),
    (a_strangers_rollback, "frame", "", "", ""),
    (open_at_a_failure, "", None, "open open+", "did not deliver"),
    (open_at_the_end, "", "frame open", "frame open open+", "did not deliver"),
]


@pytest.fixture(autouse=True)
def own_temporary_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))


@pytest.mark.parametrize("row", STORIES, ids=lambda row: row[0].__name__)
def test_a_transaction_beside_that_of_a_local_disk(
    fs: CountdownFileSystem, writer: str, source: Path, tmp_path: Path, row: Any
) -> None:
    story, files, local_files, named, error = row
    write, raised = Write(fs, f"{writer}/out", source / "out"), ""
    with warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        try:
            story(fs, write)
        except ValueError as refusal:
            raised = str(refusal)
    write("later")
    assert write.arrived() == {*files.split(), "later"}
    assert error in raised and bool(error) == bool(raised)
    told = " ".join([raised, *(str(it.message) for it in warned)])
    found = re.findall(r"/out/(\w+)([^']*)'(?: \(kept in (.*?)\))?", told)
    assert {name + "+" * bool(kept) for name, _, kept in found} == set(named.split())
    for name, below, kept in found:
        assert not kept or Path(kept).read_bytes().endswith(b"PAR1" if below else name.encode())

    (folder := tmp_path / "local").mkdir()
    local = Write(fsspec.filesystem("file"), str(folder), folder)
    # Some releases of fsspec raise this at a second end.
    with suppress(AttributeError):
        story(local.fs, local)
    local.fs.clear_instance_cache()
    assert local.arrived() == set((files if local_files is None else local_files).split())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="workers-url-escapes-a-transaction")
@pytest.mark.filterwarnings("ignore:a transaction was cancelled")
def test_a_transaction_holds_what_its_workers_write_by_url(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    urls(fs, write := Write(fs, f"{writer}/out", source / "out"))
    assert "thread" not in write.arrived()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="write-option-escapes-a-transaction")
@pytest.mark.filterwarnings("ignore:a transaction was cancelled")
def test_a_transaction_holds_a_write_by_url_with_a_keyword(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    urls(fs, write := Write(fs, f"{writer}/out", source / "out"))
    assert "keyword" not in write.arrived()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="overtaken-rollback-delivers")
@pytest.mark.filterwarnings("ignore:a transaction was cancelled")
def test_a_transaction_that_another_thread_has_replaced_still_holds_its_files(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    with suppress(ValueError):
        an_overtaken_rollback(fs, write := Write(fs, f"{writer}/out", source / "out"))
    assert "failed" not in write.arrived()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="transaction-cancels-anothers-write")
@pytest.mark.filterwarnings("ignore:a transaction was cancelled")
def test_a_failed_transaction_leaves_what_an_unrelated_thread_writes(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    with ThreadPool(1) as unrelated, failing(fs):
        unrelated.apply(fs.pipe_file, [f"{writer}/out/other", b"x"])
    assert (source / "out/other").exists()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="cached-transaction-drops-anothers-file"
)
@pytest.mark.filterwarnings("ignore:a transaction was cancelled")
@pytest.mark.parametrize("layer", ["", "simplecache::", "filecache::", "blockcache::"])
def test_a_failed_transaction_leaves_what_an_unrelated_task_writes_by_url(
    writer: str, source: Path, layer: str
) -> None:
    url = f"{layer}countdown://{writer}/out/other"

    async def fail() -> None:
        with failing(fsspec.url_to_fs(url)[0]):
            await asyncio.sleep(0)

    async def write() -> None:
        with fsspec.open(url, "wb") as file:
            file.write(b"x")

    async def both() -> None:
        await asyncio.gather(fail(), write())

    asyncio.run(both())
    assert (source / "out/other").exists()


def test_a_refused_delivery_names_and_keeps_the_rest(fs: CountdownFileSystem, writer: str) -> None:
    told = r"plate' \(kept in .*last' \(kept in "
    with pytest.warns(match=told), pytest.raises(ValueError, match="is taken"), fs.transaction:
        for name in "plate", "last":
            in_thread(fs.pipe_file, f"{writer}/{name}", b"x")


def test_tasks_with_objects_of_their_own_keep_their_transactions_apart(
    writer: str, source: Path
) -> None:
    async def job(name: str) -> None:
        own = CountdownFileSystem(skip_instance_cache=True)
        with suppress(KeyError), own.transaction:
            await asyncio.sleep(0)
            own.pipe_file(f"{writer}/out/{name}", b"x")
            await asyncio.sleep(0)
            if name == "failed":
                raise KeyError

    async def both() -> None:
        await asyncio.gather(job("failed"), job("frame"))

    with pytest.warns(match="was cancelled"):
        asyncio.run(both())
    assert [it.name for it in source.glob("out/*")] == ["frame"]


@pytest.mark.filterwarnings("ignore:a transaction was cancelled")
def test_an_exit_is_no_success_if_it_drops_a_transactions_files(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    with pytest.raises(SystemExit), fs.transaction:
        sys.exit(0)
    with pytest.raises(ValueError, match="not delivered"), fs.transaction:
        fs.pipe_file(f"{writer}/out/f", b"x")
        sys.exit(0)
    assert not (source / "out").exists()


@pytest.mark.parametrize("is_ended", [False, True])
def test_a_program_says_so_if_it_never_ends_its_transaction(
    writer: str, source: Path, is_ended: bool
) -> None:
    program = f"""if True:
        import atexit, fsspec
        atexit.register(lambda: {is_ended} and fs.end_transaction())
        fs = fsspec.filesystem("countdown")
        fs.start_transaction()
        fs.pipe_file("{writer}/f", b"x")"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (source / "f").exists() == is_ended
    assert is_ended or "not ended" in done.stderr


def test_a_block_may_commit_and_start_again(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    with fs.transaction as own:
        fs.pipe_file(f"{writer}/out/first", b"x")
        own.complete()
        own.start()
        fs.pipe_file(f"{writer}/out/second", b"x")
        assert {it.name for it in source.glob("out/*")} == {"first"}
    fs.pipe_file(f"{writer}/out/later", b"x")
    assert {it.name for it in source.glob("out/*")} == {"first", "second", "later"}


def test_a_second_end_that_names_no_transaction_cancels_no_block_in_silence(
    fs: CountdownFileSystem,
) -> None:
    with pytest.raises(ValueError, match="ended already"), fs.transaction:
        fs.start_transaction()
        fs.end_transaction()
        fs.transaction.complete(commit=False)
