"""Only a clean close delivers, and every clean close does, whatever lies over the file."""

import ctypes
import gc
import gzip
import io
import os
import signal
import subprocess
import sys
import wave
import weakref
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import fsspec
import pyarrow.fs
import pytest
from conftest import Cluster

from countdown import CountdownFileSystem, UnavailableError

pytestmark = pytest.mark.filterwarnings("ignore:.*was never closed")
LAYERS = ["", "simplecache::", "filecache::", "blockcache::"]


class Closer(io.RawIOBase):
    """A library's own wrapper, whose finaliser closes the file below it."""

    def __init__(self, file: Any) -> None:
        self.file, self.write = file, file.write

    def close(self) -> None:
        self.file.close()
        super().close()


def by_filesystem(url: str, mode: str, **options: Any) -> Any:
    fs, path = fsspec.url_to_fs(url)
    return fs.open(path, mode, **options)


WAYS: dict[str, Callable[[str], Any]] = {
    "binary": lambda url: by_filesystem(url, "wb"),
    "text": lambda url: by_filesystem(url, "w"),
    "binary.gz": lambda url: by_filesystem(url, "wb", compression="gzip"),
    "text.gz": lambda url: by_filesystem(url, "w", compression="gzip"),
    "url-binary": lambda url: fsspec.open(url, "wb"),
    "url-text": lambda url: fsspec.open(url, "w"),
    "url-text.gz": lambda url: fsspec.open(url, "wt", compression="gzip"),
    "many-text.gz": lambda url: fsspec.open_files([url], "wt", compression="gzip"),
    "wrapped-text": lambda url: io.TextIOWrapper(by_filesystem(url, "wb")),
    "buffered-text": lambda url: io.TextIOWrapper(io.BufferedWriter(by_filesystem(url, "wb"))),
    "library": lambda url: Closer(by_filesystem(url, "wb")),
}


def fill(entered: Any) -> None:
    file = entered[0] if isinstance(entered, list) else entered
    file.write("rows" if isinstance(file, io.TextIOBase) else b"rows")


def closed(opening: Callable[[], Any]) -> None:
    with opening() as file:
        fill(file)


def closed_while_handling(opening: Callable[[], Any]) -> None:
    try:
        raise KeyError
    except KeyError:
        closed(opening)


def failed(opening: Callable[[], Any]) -> None:
    with opening() as file:
        fill(file)
        raise KeyError


def raised_again(opening: Callable[[], Any]) -> None:
    try:
        raise KeyError
    except KeyError:
        with opening() as file:
            fill(file)
            raise


def closed_finally(opening: Callable[[], Any], is_raised_again: bool = False) -> None:
    try:
        raise KeyError
    except KeyError:
        opened = opening()
        try:
            fill(opened.__enter__())
            if is_raised_again:
                raise
        finally:
            opened.__exit__(None, None, None)


def raised_again_before_finally(opening: Callable[[], Any]) -> None:
    closed_finally(opening, is_raised_again=True)


def dropped(opening: Callable[[], Any]) -> None:
    fill(opening().__enter__())
    gc.collect()


@pytest.mark.parametrize("layer", LAYERS)
@pytest.mark.parametrize("way", WAYS)
def test_just_the_clean_closes_deliver(writer: str, source: Path, layer: str, way: str) -> None:
    clean = [closed, closed_while_handling, closed_finally]
    for ending in *clean, failed, raised_again, raised_again_before_finally, dropped:
        url = f"{layer}countdown://{writer}/out/{ending.__name__}"
        with suppress(KeyError):
            ending(lambda url=url: WAYS[way](url))
    unpack = gzip.decompress if way.endswith(".gz") else bytes
    found = {path.name: unpack(path.read_bytes()) for path in (source / "out").iterdir()}
    assert found == {ending.__name__: b"rows" for ending in clean}


def test_a_file_outlasts_a_dropped_wrapper_and_shows_its_mode(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    with fs.open(f"{writer}/table", "wb") as file:
        io.TextIOWrapper(file).write("head, ")
        file.write(b"rows")
    assert (source / "table").read_bytes() == b"head, rows"
    with fs.open(f"{writer}/mix.wav", "wb") as file, wave.open(file) as sound:
        sound.setparams((1, 2, 48000, 0, "NONE", ""))
    assert (source / "mix.wav").read_bytes().startswith(b"RIFF")


@pytest.mark.parametrize("layer", LAYERS)
def test_no_keyword_is_dropped(writer: str, source: Path, layer: str) -> None:
    url = f"{layer}countdown://{writer}/f"
    with pytest.raises(UnavailableError, match="mirror"):
        closed(lambda: fsspec.open(url, "wb", wait=True))
    with (
        pytest.raises(ValueError, match="expected hash"),
        fsspec.open(url, "wb", if_hash="0" * 64) as file,
    ):
        file.write(b"other")
    with pytest.raises(TypeError, match="overwrite"):
        by_filesystem(url, "wb", overwrite=False)
    assert (source / "f").read_bytes() == b"rows"


@pytest.mark.parametrize("ending", [signal.SIGKILL, signal.SIGINT])
def test_no_put_outlives_its_call(
    cluster: Cluster, writer: str, tmp_path: Path, ending: signal.Signals
) -> None:
    def puts() -> list[Path]:
        found = []
        for words in Path("/proc").glob("*/cmdline"):
            with suppress(OSError):
                found += [words] * ({b"put", writer.encode()} <= {*words.read_bytes().split(b"\0")})
        return found

    def has_puts(count: int) -> None:
        assert len(puts()) == count

    program = f"""if True:
        import fsspec, signal, sys
        signal.signal(signal.SIGINT, signal.default_int_handler)
        try:
            fsspec.filesystem("countdown").pipe_file("{writer}/f", b"late")
        except KeyboardInterrupt:
            print(flush=True)
            sys.stdin.read()"""
    cluster.pause("admin")
    try:
        with subprocess.Popen(
            [sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE
        ) as job:
            cluster.eventually(lambda: has_puts(1), AssertionError)
            job.send_signal(ending)
            job.stdout.readline()
    finally:
        os.kill(cluster.pid("admin"), signal.SIGCONT)
    cluster.eventually(lambda: has_puts(0), AssertionError)
    assert not (tmp_path / "source/f").exists()


@pytest.mark.parametrize("layer", LAYERS)
@pytest.mark.parametrize("mode", ["wb", "wt"])
def test_a_compressed_file_that_is_opened_with_no_block_is_delivered_by_its_close(
    writer: str, source: Path, layer: str, mode: str
) -> None:
    file = fsspec.open(f"{layer}countdown://{writer}/rows.gz", mode, compression="gzip").open()
    fill(file)
    file.close()
    assert gzip.decompress((source / "rows.gz").read_bytes()) == b"rows"


def test_a_destructor_with_no_frame_delivers_nothing_after_an_exception(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    references = []

    def job() -> None:
        stream, file = io.BytesIO(), fs.open(f"{writer}/f", "wb")
        # As in a stream of pyarrow's, only compiled code lies between its end and the close.
        references.append(weakref.ref(stream, partial(next, iter(file.close, 0))))
        file.write(b"half")
        raise KeyError

    with suppress(KeyError):
        job()
    assert references[0]() is None and not (source / "f").exists()


@pytest.mark.parametrize("occasion", ["attribute", "item", "cycle"])
def test_a_destructor_with_no_frame_delivers_nothing_on_other_occasions(
    fs: CountdownFileSystem, writer: str, source: Path, occasion: str
) -> None:
    references = []

    def begin() -> Any:
        stream, file = io.BytesIO(), fs.open(f"{writer}/f", "wb")
        references.append(weakref.ref(stream, partial(next, iter(file.close, 0))))
        file.write(b"half")
        return stream

    def job() -> None:
        kept = SimpleNamespace(stream=begin())
        if occasion == "attribute":
            kept.stream = None
        elif occasion == "item":
            del vars(kept)["stream"]
        elif occasion == "cycle":
            kept.itself = kept

    job()
    gc.collect()
    assert references[0]() is None and not (source / "f").exists()


@pytest.fixture(params=["glibc", "musl"])
def libc(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """musl has no ``backtrace``."""
    if request.param == "musl":
        load, bare = ctypes.CDLL, SimpleNamespace(dladdr=ctypes.CDLL(None).dladdr)
        monkeypatch.setattr(ctypes, "CDLL", lambda name: load(name) if name else bare)


@pytest.mark.usefixtures("libc")
@pytest.mark.parametrize("options", [{}, {"buffer_size": 99}, {"compression": "gzip"}])
def test_a_stream_of_arrows_is_delivered_by_its_close_and_by_no_drop(
    fs: CountdownFileSystem, writer: str, source: Path, options: dict[str, Any]
) -> None:
    arrow = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fs))

    def begin(name: str) -> Any:
        stream = arrow.open_output_stream(f"{writer}/out/{name}", **options)
        stream.write(b"rows")
        return stream

    def drop_at_return() -> None:
        _stream = begin("returned")

    drop_at_return()
    [begin("cleared")].clear()
    id(begin("passed"))
    begin("closed").close()
    with begin("left"):
        pass
    unpack = gzip.decompress if "compression" in options else bytes
    found = {path.name: unpack(path.read_bytes()) for path in (source / "out").iterdir()}
    assert found == {"closed": b"rows", "left": b"rows"}


def test_an_exit_with_a_file_open_is_no_success(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    with pytest.raises(ValueError, match="not delivered"), fs.open(f"{writer}/f", "w") as file:
        file.write("half")
        sys.exit(0)
    assert not (source / "f").exists()


def test_a_generator_that_is_ended_with_its_file_open_says_so(
    fs: CountdownFileSystem, writer: str, source: Path
) -> None:
    def rows() -> Any:
        with fs.open(f"{writer}/f", "w") as file:
            yield file.write("half")

    next(sink := rows())
    with pytest.raises(ValueError, match="not delivered"):
        sink.close()
    assert not (source / "f").exists()
