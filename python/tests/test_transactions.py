"""A transaction holds back the files of its own thread or coroutine, and no others."""

import asyncio
import multiprocessing
import sys
import threading
from pathlib import Path

import fsspec
import pytest

from countdown import CountdownFileSystem


def test_a_failed_transaction_undoes_its_threads_writes_and_no_others(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    workers = {"thread": threading.Thread, "fork": multiprocessing.get_context("fork").Process}
    with pytest.raises(KeyError), fs.transaction:
        fs.pipe_file(f"{writer}/out/plain", b"x")
        with fsspec.open(f"countdown://{writer}/out/keyword", "wb", replace=True) as file:
            file.write(b"x")
        for name, kind in workers.items():
            worker = kind(target=fs.pipe_file, args=[f"{writer}/out/{name}", b"x"])
            worker.start()
            worker.join()
        raise KeyError
    assert {path.name for path in (source / "out").iterdir()} == set(workers)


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
    with fs.transaction:
        fs.start_transaction()
        fs.pipe_file(f"{writer}/out/second", b"x")
    assert {it.name for it in (source / "out").iterdir()} == {"first", "second"}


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
