"""A transaction holds back the files of its own code and of that code's workers, and no others."""

import asyncio
import multiprocessing
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.pool import ThreadPool
from pathlib import Path

import fsspec
import pyarrow
import pyarrow.parquet
import pytest

from countdown import CountdownFileSystem


def names_in(folder: Path) -> set[str]:
    return {it.name for it in folder.glob("*")}


def write_dataset(fs: CountdownFileSystem, path: str) -> None:
    table = pyarrow.table({"shot": [1, 2], "frames": [24, 48]})
    pyarrow.parquet.write_to_dataset(table, path, partition_cols=["shot"], filesystem=fs)


def test_a_failed_transaction_undoes_its_threads_writes_and_no_others(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    has_started = threading.Event()

    def in_worker(name: str, kind: type = threading.Thread) -> None:
        worker = kind(target=fs.pipe_file, args=[f"{writer}/out/{name}", b"x"])
        worker.start()
        worker.join()

    def in_all_ways(whose: str) -> None:
        has_started.wait()
        fs.pipe_file(f"{writer}/out/{whose}", b"x")
        in_worker(f"{whose}-thread")
        pool.submit(fs.pipe_file, f"{writer}/out/{whose}-task", value=b"x").result()

    stranger = threading.Thread(target=in_all_ways, args=["other"], daemon=True)
    stranger.start()
    with ThreadPoolExecutor(1) as pool:
        # The first transaction starts the pool's thread, and the second finds it running.
        for _ in range(2):
            with pytest.raises(KeyError), fs.transaction:
                pool.submit(has_started.set)
                in_all_ways("own")
                with fsspec.open(f"countdown://{writer}/out/keyword", "wb", replace=True) as file:
                    file.write(b"x")
                stranger.join()
                in_worker("fork", multiprocessing.get_context("fork").Process)
                raise KeyError
    assert names_in(source / "out") == {"fork", "other", "other-thread", "other-task"}


def test_a_workers_own_transaction_ends_with_the_one_that_it_works_for(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    def work(name: str) -> None:
        fs.start_transaction()
        fs.pipe_file(f"{writer}/out/{name}", b"x")
        fs.end_transaction()

    with ThreadPoolExecutor(1) as pool:
        fs.start_transaction()
        pool.submit(work, "held").result()
        was_held_back = not (source / "out").exists()
        fs.end_transaction()
        pool.submit(work, "later").result()
    assert was_held_back and names_in(source / "out") == {"held", "later"}


def test_a_transaction_holds_back_what_arrows_threads_write_through_its_filesystem(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    other = CountdownFileSystem(**fs.storage_options, skip_instance_cache=True)
    with pytest.raises(KeyError), fs.transaction:
        write_dataset(fs, f"{writer}/out/failed")
        write_dataset(other, f"{writer}/out/other")
        raise KeyError
    with fs.transaction, fs.transaction:
        write_dataset(fs, f"{writer}/out/whole")
        assert names_in(source / "out") == {"other"}
    assert names_in(source / "out/whole") == {"shot=1", "shot=2"}


def test_arrows_threads_are_refused_between_two_transactions_of_one_filesystem(
    fs: CountdownFileSystem, writer: str
) -> None:
    with ThreadPool(1) as stranger, fs.transaction:
        stranger.apply(fs.start_transaction)
        with pytest.raises(ValueError, match="several transactions"):
            write_dataset(fs, f"{writer}/out")
        stranger.apply(fs.end_transaction)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="transaction-misses-an-older-worker")
@pytest.mark.parametrize("is_own", [True, False])
def test_a_transaction_knows_for_whom_an_older_thread_works(
    fs: CountdownFileSystem, writer: str, source: Path, is_own: bool
) -> None:
    with ThreadPool(1) as older, pytest.raises(KeyError), fs.transaction:
        if is_own:
            older.apply(fs.pipe_file, [f"{writer}/out/own", b"x"])
        else:
            older.apply(write_dataset, [fs, f"{writer}/out/strangers"])
        raise KeyError
    assert (source / "out").exists() != is_own


def test_an_inner_transaction_ends_with_the_outer_or_fails_alone(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    fs.start_transaction()
    fs.pipe_file(f"{writer}/out/outer", b"x")
    with fs.transaction:
        fs.pipe_file(f"{writer}/out/inner", b"x")
    with pytest.raises(KeyError), fs.transaction:
        fs.pipe_file(f"{writer}/out/failed", b"x")
        raise KeyError
    was_held_back = not (source / "out").exists()
    fs.end_transaction()
    assert was_held_back and {it.name for it in (source / "out").iterdir()} == {"outer", "inner"}


def test_a_transaction_that_is_started_again_delivers_the_second_try(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    fs.start_transaction()
    fs.pipe_file(f"{writer}/out/abandoned", b"x")
    with pytest.warns(UserWarning, match="never ended"):
        fs.start_transaction()
    fs.pipe_file(f"{writer}/out/retried", b"x")
    fs.end_transaction()
    fs.pipe_file(f"{writer}/out/later", b"x")
    assert {it.name for it in (source / "out").iterdir()} == {"retried", "later"}


def test_a_block_leaves_no_start_open(fs: CountdownFileSystem, writer: str, source: Path) -> None:
    with fs.start_transaction():
        fs.pipe_file(f"{writer}/out/first", b"x")
    with pytest.warns(UserWarning, match="never ended"), fs.transaction:
        fs.pipe_file(f"{writer}/out/second", b"x")
        fs.start_transaction()
        fs.pipe_file(f"{writer}/out/unended", b"x")
    fs.pipe_file(f"{writer}/out/later", b"x")
    assert names_in(source / "out") == {"first", "second", "later"}


def test_a_failed_transaction_undoes_its_coroutines_writes_and_no_others(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    async def write(name: str) -> None:
        fs.pipe_file(f"{writer}/out/{name}", b"x")

    async def fail(started: asyncio.Event, written: asyncio.Event) -> None:
        with pytest.raises(KeyError), fs.transaction:
            await asyncio.create_task(write("child"))
            started.set()
            await written.wait()
            raise KeyError

    async def both() -> None:
        started, written = asyncio.Event(), asyncio.Event()
        failing = asyncio.create_task(fail(started, written))
        await started.wait()
        await write("plain")
        with fs.transaction:
            await write("held")
        written.set()
        await failing

    asyncio.run(both())
    assert {it.name for it in (source / "out").iterdir()} == {"plain", "held"}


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
        assert names_in(source / "out") == {"first"}
    fs.pipe_file(f"{writer}/out/later", b"x")
    assert names_in(source / "out") == {"first", "second", "later"}


def test_a_second_end_that_names_no_transaction_cancels_no_block_in_silence(
    fs: CountdownFileSystem,
) -> None:
    with pytest.raises(ValueError, match="ended already"), fs.transaction:
        fs.start_transaction()
        fs.end_transaction()
        fs.transaction.complete(commit=False)
