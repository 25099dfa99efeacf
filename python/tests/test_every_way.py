"""Each way to read meets a refusal, or a new version, at each of its steps, and is repeated.

What it then gives is one version's bytes. Only a layer that may have dropped some may raise.
"""

import gzip
import io
import itertools
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import fsspec
import pytest
from conftest import Cluster
from fsspec.caching import caches
from fsspec.compression import register_compression

from countdown import CountdownFileSystem, ExhaustedError, _http

MIB = 1 << 20
PIECE = 1_500_000
# A way yields its calls one by one, so that each can be repeated. Their results add up to `f`.
Call = Callable[[], bytes]
Way = Callable[[CountdownFileSystem, str, Path], Iterator[Call]]
NAMES = itertools.count()


def contents(take: int) -> bytes:
    """Three blocks of lines, which differ from each other and from every other take's."""
    return b"".join(b"%04d %01018d\n" % (take, line) for line in range(3 * 1024))


def in_pieces(read: Callable[[Any], bytes], opened: Callable[..., Any]) -> Way:
    def way(fs: CountdownFileSystem, cap: str, scratch: Path) -> Iterator[Call]:
        files, pieces = [], [b"start"]

        def call() -> bytes:
            if not files:
                files.append(opened(fs, cap, scratch))
            pieces.append(read(files[0]))
            return pieces[-1]

        while pieces[-1]:
            yield call
        files[0].close()

    return way


def at_once(call: Callable[[CountdownFileSystem, str, Path], bytes]) -> Way:
    return lambda *arguments: iter([partial(call, *arguments)])


def opener(name: str = "f", mode: str = "rb", **options: Any) -> Callable[..., Any]:
    return lambda fs, cap, _: fs.open(f"{cap}/{name}", mode, **options)


def chained(cache: str, mode: str = "rb", name: str = "f", **more: Any) -> Callable[..., Any]:
    def opened(_: CountdownFileSystem, cap: str, scratch: Path) -> Any:
        options = {cache: {"cache_storage": str(scratch)}} if cache else {}
        prefix = f"{cache}::" if cache else ""
        return fsspec.open(f"{prefix}countdown://{cap}/{name}", mode, **options, **more).open()

    return opened


def read_into(file: Any) -> bytes:
    buffer = bytearray(PIECE)
    return bytes(buffer[: file.readinto(buffer)])


def ranges(fs: CountdownFileSystem, cap: str, _: Path) -> bytes:
    starts = list(range(0, 3 * MIB, 100_000))
    ends = [start + 100_000 for start in starts]
    return b"".join(fs.cat_ranges([f"{cap}/f"] * len(starts), starts, ends, on_error="raise"))


def get(pattern: str, **options: Any) -> Callable[[CountdownFileSystem, str, Path], bytes]:
    def call(fs: CountdownFileSystem, cap: str, scratch: Path) -> bytes:
        fs.get(f"{cap}/{pattern}", f"{scratch}/", **options)
        return b"".join(path.read_bytes() for path in sorted(scratch.glob("*/part")))

    return call


def mapped(fs: CountdownFileSystem, cap: str, _: Path) -> bytes:
    """As zarr reads its chunks."""
    keys = [f"{number}/part" for number in range(3)]
    return b"".join(fs.get_mapper(f"{cap}/parts").getitems(keys, on_error="omit").values())


def cat(fs: CountdownFileSystem, cap: str, _: Path) -> bytes:
    return b"".join(fs.cat(f"{cap}/parts/*/part").values())


def under(cache: str, call: Callable[[Any, str, Path], bytes]) -> Way:
    def layered(fs: CountdownFileSystem, cap: str, scratch: Path) -> bytes:
        options = {"cache_storage": f"{scratch}-cache", "check_files": True}
        return call(fsspec.filesystem(cache, fs=fs, **options), cap, scratch)

    return at_once(layered)


def read(file: Any) -> bytes:
    return file.read(PIECE)


def read_on_a_thread(file: Any) -> bytes:
    with ThreadPoolExecutor() as pool:
        return pool.submit(file.read, PIECE).result()


def wrapped(wrap: Callable[[Any], Any], name: str, **options: Any) -> Way:
    return in_pieces(read, lambda *it: wrap(opener(name, **options)(*it)))


# A layer with no Python in it, as some codecs are.
register_compression("compiled", lambda file, mode: io.BufferedReader(file, MIB), [])
# `parts` holds only what it is given when it is made.
KINDS = sorted(kind for kind in caches if kind not in (None, "parts"))
WAYS: dict[str, Way] = {
    "read": in_pieces(read, opener()),
    "read-on-a-thread": in_pieces(read_on_a_thread, opener()),
    "readinto": in_pieces(read_into, opener()),
    "readline": in_pieces(lambda file: file.readline(), opener()),
    "readlines": in_pieces(lambda file: b"".join(file.readlines(PIECE)), opener()),
    "cached-readuntil": in_pieces(lambda file: file.readuntil(b"!"), opener(cache_type="none")),
    "cat_file": at_once(lambda fs, cap, _: fs.cat_file(f"{cap}/f", -3 * MIB)),
    "cat_ranges": at_once(ranges),
    "cat": at_once(cat),
    "mapper": at_once(mapped),
    "get-pattern": at_once(get("parts/*/part")),
    "get-folder": at_once(get("parts/", recursive=True)),
    "filecache-get": under("filecache", get("parts/", recursive=True)),
    "filecache-mapper": under("filecache", mapped),
    "simplecache-cat": under("simplecache", cat),
    "blockcache-cat": under("blockcache", cat),
    "blockcache-ranges": under("blockcache", ranges),
    "filecache-ranges": under("filecache", ranges),
    "two-layers-cat": under("filecache", lambda *it: next(under("blockcache", cat)(*it))()),
    **{f"cache-{kind}": in_pieces(read, opener(cache_type=kind)) for kind in KINDS},
    **{it: in_pieces(read, chained(it)) for it in ("blockcache", "filecache", "simplecache")},
}
LAYERED: dict[str, Way] = {
    "text": in_pieces(lambda file: file.read(PIECE).encode(), opener(mode="r")),
    "text-line": in_pieces(lambda file: file.readline().encode(), chained("", "r")),
    "text-cached": in_pieces(
        lambda it: it.read(PIECE).encode(), opener("f", "r", cache_type="none")
    ),
    "gzip": in_pieces(read, opener("f.gz", compression="infer")),
    "gzip-by-url": in_pieces(read, chained("", name="f.gz", compression="gzip")),
    "gzip-over-blocks": in_pieces(read, chained("blockcache", name="f.gz", compression="gzip")),
    "compiled-by-url": in_pieces(read, chained("", compression="compiled")),
    "own-gzip": wrapped(gzip.open, "f.gz"),
    "own-gzip-cached": wrapped(gzip.open, "f.gz", cache_type="none"),
}


def files_of(take: int) -> dict[str, bytes]:
    whole = contents(take)
    parts = {f"parts/{number}/part": whole[number * MIB :][:MIB] for number in range(3)}
    return {"f": whole, "f.gz": gzip.compress(whole, 0), **parts}


class Show:
    """A mirrored share, so that every version stays readable."""

    def __init__(self, cluster: Cluster, source: Path) -> None:
        self.cluster, self.source, self.name, self.take = cluster, source, f"ways{next(NAMES)}", 0
        self.publish()
        cluster.run("admin", "mirror", "add", self.name, "--to", "peer-1")

    def publish(self, *options: str) -> None:
        self.take += 1
        for path, content in files_of(self.take).items():
            (self.source / path).parent.mkdir(parents=True, exist_ok=True)
            (self.source / path).write_bytes(content)
        self.cluster.run("admin", "share", self.source, "--name", self.name, *options)

    def grant(self, reads: int, *options: str) -> str:
        words = ["grant", self.name, "--to=agent-1", f"--reads={reads}", *options]
        return self.cluster.run("admin", *words)[0]["id"]


@pytest.fixture(scope="module")
def show(cluster: Cluster, tmp_path_factory: pytest.TempPathFactory) -> Show:
    return Show(cluster, tmp_path_factory.mktemp("ways"))


@pytest.mark.parametrize("name", WAYS | LAYERED)
def test_a_refusal_at_any_step_leaves_no_trace(
    show: Show, fs: CountdownFileSystem, tmp_path: Path, name: str
) -> None:
    for count in itertools.count(1):
        cap, pieces, was_refused = show.grant(count), [], False
        for call in (WAYS | LAYERED)[name](fs, cap, tmp_path / cap):
            try:
                pieces.append(call())
                continue
            except ExhaustedError:
                was_refused = True
            show.cluster.run("admin", "top-up", cap, "--reads", 1000)
            try:
                pieces.append(show.cluster.eventually(call, ExhaustedError))
            except OSError as error:
                assert name in LAYERED and "open the file again" in str(error)
                assert contents(show.take).startswith(b"".join(pieces))
                break
        else:
            assert b"".join(pieces) == contents(show.take), f"with a count of {count}"
        if not was_refused:
            assert count > 1
            return


@contextmanager
def before_request(number: int, act: Callable[[], None]) -> Iterator[list[int]]:
    """Yields a list that says whether there was such a request."""
    send, numbers, reached = _http.Connection.get, itertools.count(), []

    def counted(*arguments: Any) -> None:
        if next(numbers) == number:
            reached.append(number)
            act()
        send(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(_http.Connection, "get", counted)
        yield reached


@pytest.mark.parametrize("name", WAYS | LAYERED)
def test_a_new_version_at_any_step_is_not_mixed_in(
    show: Show, fs: CountdownFileSystem, tmp_path: Path, name: str
) -> None:
    cap = show.grant(100_000, "--follow")

    def publish() -> None:
        show.publish("--wait")

        def has_arrived() -> None:
            assert int(fs.cat_file(f"{cap}/f", 0, 4)) == show.take

        show.cluster.eventually(has_arrived, AssertionError)

    # Every early step, and then ever fewer.
    for step in (1, 2, 3, 5, 8, 13):
        with before_request(step, publish) as reached:
            calls = (WAYS | LAYERED)[name](fs, cap, tmp_path / str(step))
            got = b"".join(call() for call in calls)
        is_one_version = got in (contents(show.take), contents(show.take - len(reached)))
        assert is_one_version, f"with a new version before request {step}"
        if not reached:
            return


def test_a_cache_of_blocks_by_path_is_refused_only_where_versions_could_mix(
    show: Show, fs: CountdownFileSystem, tmp_path: Path
) -> None:
    opened = opener(cache_type="mmap", cache_options={"location": str(tmp_path / "blocks")})
    with pytest.raises(ValueError, match="follows its share"):
        opened(fs, show.grant(9, "--follow"), tmp_path)
    with opened(fs, show.grant(9), tmp_path) as file:
        assert file.read() == contents(show.take)


def test_a_search_stays_in_one_version_while_a_folder_is_renamed(
    cluster: Cluster, fs: CountdownFileSystem, source: Path
) -> None:
    show = Show(cluster, source)
    cap = show.grant(1000, "--follow")
    for search in (partial(fs.glob, f"{cap}/parts/*/part"), partial(fs.find, f"{cap}/parts")):
        old = max((source / "parts").iterdir())

        def rename(old: Path = old) -> None:
            old.rename(f"{old}0")
            cluster.run("admin", "share", source, "--name", show.name, "--wait")
            cluster.eventually(lambda: fs.info(f"{cap}/parts/{old.name}0"), FileNotFoundError)

        with before_request(3, rename) as reached:
            assert (len(search()), reached) == (3, [3])
