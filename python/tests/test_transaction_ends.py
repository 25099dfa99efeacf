"""However a program ends a transaction, it leaves the files that it would on a local disk."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from contextvars import Context
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any

import pytest
from fsspec.implementations.local import LocalFileSystem

from countdown import CountdownFileSystem

Write = Callable[[str], None]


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


ENDS = [
    *(in_a_worker, in_an_older_thread, after_its_coroutine, twice),
    *(not_inside_a_block, by_a_rollback, after_a_second_start, by_a_wrapper),
]


@pytest.mark.filterwarnings("ignore:a transaction never ended")
@pytest.mark.parametrize("end", ENDS)
def test_a_transaction_ends_as_on_a_local_disk(
    fs: CountdownFileSystem, writer: str, source: Path, tmp_path: Path, end: Any
) -> None:
    def play(on: Any, folder: object) -> None:
        def write(name: str) -> None:
            with on.open(f"{folder}/{name}", "wb") as file:
                file.write(b"x")

        end(on, write)
        write("later")

    (local := tmp_path / "local").mkdir()
    Context().run(play, LocalFileSystem(skip_instance_cache=True), local)
    Context().run(play, fs, f"{writer}/out")
    assert {it.name for it in source.glob("out/*")} == {it.name for it in local.iterdir()}
