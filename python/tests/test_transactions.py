"""A transaction holds back the files of its own thread, and no others."""

import multiprocessing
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
