"""Several threads read one open file."""

import _thread
import zipfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import methodcaller
from queue import SimpleQueue

import fsspec
import pytest
from conftest import PATIENCE_SECONDS

ROWS = 1_500_000
LAYERS = ["", "simplecache::", "filecache::", "blockcache::"]


def overtaken_read(file):
    """Reads 2 bytes at 2 in a thread with no Python frame. Another seeks between its two calls."""
    calls, results = SimpleQueue(), SimpleQueue()
    work = map(results.put, map(methodcaller("__call__"), iter(calls.get, None)))
    _thread.start_new_thread(list, (work,))
    try:
        calls.put(partial(file.seek, 2))
        results.get(timeout=PATIENCE_SECONDS)
        file.seek(8)
        calls.put(partial(file.read, 2))
        return results.get(timeout=PATIENCE_SECONDS)
    finally:
        calls.put(None)


@pytest.mark.parametrize("layer", LAYERS)
def test_a_librarys_thread_reads_where_it_has_sought(share, fs, layer):
    with fsspec.open(f"{layer}countdown://{share({'f': b'0123456789'})}/f") as file:
        assert overtaken_read(file) == b"23"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="duckdb-mixes-reads-in-an-archive")
def test_a_librarys_thread_reads_where_it_has_sought_in_an_archive(share, source, fs):
    with zipfile.ZipFile(source / "a.zip", "w") as archive:
        archive.writestr("f", b"0123456789")
    with fsspec.open(f"zip://f::countdown://{share({})}/a.zip") as file:
        assert overtaken_read(file) == b"23"


def test_duckdb_sums_a_parquet_file(share, source, fs):
    duckdb = pytest.importorskip("duckdb")
    with duckdb.connect(config={"threads": 8, "enable_external_file_cache": False}) as database:
        options = "COMPRESSION uncompressed, ROW_GROUP_SIZE 50000"
        database.sql(f"COPY (FROM range({ROWS})) TO '{source}/t.parquet' ({options})")
        database.register_filesystem(fs)
        query = f"SELECT sum(range) FROM 'countdown://{share({})}/t.parquet'"
        for _ in range(10):
            assert database.sql(query).fetchall() == [(sum(range(ROWS)),)]


@pytest.mark.parametrize("options", [{}, {"cache_type": "bytes"}])
def test_threads_of_python_share_one_position(share, fs, options):
    path = f"{share({'f': b'0123456789'})}/f"
    with fs.open(path, **options) as file, ThreadPoolExecutor(1) as other:
        file.seek(8)
        other.submit(file.seek, 2).result()
        assert file.read(2) == b"23"
        assert other.submit(file.read, 2).result() == b"45"
        file.seek(0)
        assert other.submit(file.read, 2).result() == b"01"
        assert file.read(2) == b"23"


def test_a_read_is_whole_though_another_thread_has_moved_to_the_end(share, fs):
    with fs.open(f"{share({'f': b'0123456789'})}/f") as file:
        file.seek(2)
        # As a thread of a compiled library leaves it.
        file.move(9)
        assert file.read(4) == b"2345"
