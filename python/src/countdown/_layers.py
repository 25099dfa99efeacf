"""Keeps fsspec's caching layers from taking a refusal for absence, or giving other bytes.

They answer ``exists`` and ``cat`` by themselves, catch every exception, and record bytes as cached
before they have them. Nothing that the filesystem below does can get past that. So a layer that is
put over Countdown becomes a subclass that asks it. Any other runs only fsspec's own methods.
"""

from functools import cache, partial
from typing import IO, Any

from fsspec.implementations.cached import (
    CachingFileSystem,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
)
from fsspec.spec import AbstractFileSystem, make_instance

from countdown._cached_file import CachedFile
from countdown._cat import cat, cat_ranges
from countdown._kept import Filling, KeptBlocks
from countdown._writing import keywords_in

# A layer passes most of these down by itself, but fails to if another layer is below it.
_PASSED_DOWN = frozenset(
    {"exists", "info", "isdir", "isfile", "ls", "modified", "sizes", "ukey"}
    | {"close", "du", "expand_path", "find", "get", "get_file", "glob", "tree", "walk"}
    | {"cp_file", "makedirs", "mkdir", "mv", "rm", "rm_file", "rmdir", "touch"}
    | {"end_transaction", "start_transaction", "transaction"}
)
_WRITES = frozenset({"pipe", "pipe_file", "put", "put_file"})


def adapt_layers_over(filesystem: type) -> None:
    """Watches the attribute ``fs``: a layer's ``__init__`` may be what imports this package."""

    def put_over(layer: Any, below: Any) -> None:
        _attributes(layer)["fs"] = below
        while below is not None and not isinstance(below, filesystem):
            below = getattr(below, "fs", None)
        if below is not None and not isinstance(layer, _Layer):
            layer.__class__ = _adapted(layer.__class__)

    CachingFileSystem.fs = property(lambda layer: _attributes(layer).get("fs"), put_over)


def _attributes(layer: Any) -> Any:
    # A layer passes even `__dict__` down.
    return object.__getattribute__(layer, "__dict__")


def _write_below(layer: Any, method: str) -> Any:
    """A layer writes nothing itself. ``fsspec.open`` gives its keywords to the topmost one."""
    own = _attributes(layer)
    return partial(getattr(own["fs"], method), **keywords_in(own["storage_options"]))


def _fixed(fs: Any) -> Any:
    """``fs``, staying in one version. It may be a wrapper or yet another layer."""
    if hasattr(type(fs), "_fixed"):
        return fs._fixed()
    copy = object.__new__(type(fs))
    _attributes(copy).update(_attributes(fs), fs=_fixed(fs.fs))
    return copy


class _Layer:
    """A layer finds only the names that fsspec knows, so helpers are functions."""

    def __getattribute__(self, name: str) -> Any:
        if name in _PASSED_DOWN:
            return getattr(_attributes(self)["fs"], name)
        if name in _WRITES:
            return _write_below(self, name)
        return super().__getattribute__(name)

    def open(self: Any, path: str, mode: str = "rb", *more: Any, **options: Any) -> Any:
        if "r" not in mode:
            return _write_below(self, "open")(path, mode, *more, **options)
        return AbstractFileSystem.open(self, path, mode, *more, **options)  # type: ignore[no-untyped-call]

    def cat(
        self: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any
    ) -> Any:
        with Filling(self, _fixed(self.fs)) as call:
            return cat(call.below, partial(_read, self, call, **options), path, recursive, on_error)

    def cat_file(
        self: Any, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        with Filling(self, _fixed(self.fs)) as call:
            return _read(self, call, path, start, end)

    def cat_ranges(
        self: Any,
        paths: list[str],
        starts: Any,
        ends: Any,
        max_gap: int | None = None,
        on_error: str | None = None,
        **_: Any,
    ) -> list[bytes | Exception]:
        with Filling(self, _fixed(self.fs)) as call:
            return cat_ranges(partial(_read, self, call), map, paths, starts, ends, on_error)

    def _open(self: Any, path: str, mode: str = "rb", **options: Any) -> Any:
        if mode != "rb":
            return _write_below(self, "_open")(path, mode, **options)
        with Filling(self, _fixed(self.fs)) as call:
            return _open(self, call, path, options.get("block_size"))

    def open_many(self: Any, files: Any, **_: Any) -> list[IO[Any]]:
        return [file.open() for file in files]

    def commit_many(self, files: Any) -> None:
        """Closing has delivered each of them."""

    def __reduce__(self: Any) -> tuple[object, ...]:
        return make_instance, (type(self).__bases__[-1], self.storage_args, self.storage_options)


class _Blocks(_Layer):
    def pop_from_cache(self: Any, path: str) -> None:
        KeptBlocks.delete(self.storage[-1], self._strip_protocol(path))

    def clear_expired_cache(self: Any, expiry_time: float | None = None) -> None:
        KeptBlocks.delete(self.storage[-1], older_than=expiry_time or self.expiry)


class _WholeFiles(_Layer):
    def open_many(self: Any, files: Any, **_: Any) -> list[IO[Any]]:
        if "r" not in files.mode:
            return _Layer.open_many(self, files)
        paths = [self._strip_protocol(file.path) for file in files]
        # `open_local` keeps only the names.
        if len({self._mapper(path) for path in paths}) < len(set(paths)):
            raise ValueError("two of these files have one name in the cache; leave out same_names")
        with Filling(self, _fixed(self.fs)) as call:
            return [call.open(path, files.mode) for path in paths]


class BlockCache(_Blocks, CachingFileSystem):  # type: ignore[misc]
    """``blockcache::`` over Countdown."""


class FileCache(_WholeFiles, WholeFileCacheFileSystem):  # type: ignore[misc]
    """``filecache::`` over Countdown."""


class SimpleCache(_WholeFiles, SimpleCacheFileSystem):  # type: ignore[misc]
    """``simplecache::`` over Countdown."""


@cache
def _adapted(kind: type) -> type:
    for named in (BlockCache, FileCache, SimpleCache):
        if kind in named.__bases__:
            return named
    methods = _WholeFiles if issubclass(kind, WholeFileCacheFileSystem) else _Blocks
    return type(kind.__name__, (methods, kind), {})


def _open(layer: Any, call: Filling, path: str, block_size: int | None = None) -> Any:
    path = layer._strip_protocol(path)
    layer._cache_size = None
    if isinstance(layer, _WholeFiles):
        return call.open(path, "rb")
    options = {"block_size": block_size, "compression": layer.compression}
    file = call.below.open(path, cache_type="none", **options)
    # Anything else is unpacked, or on this disk already.
    if isinstance(file, CachedFile):
        file.kept = KeptBlocks(layer.storage[-1], path, file.details, file.blocksize)
    return file


def _read(
    layer: Any, call: Filling, path: str, start: int | None = None, end: int | None = None, **_: Any
) -> bytes:
    with _open(layer, call, path) as file:
        start, end, _step = slice(start, end).indices(file.seek(0, 2))
        file.seek(start)
        return bytes(file.read(max(end - start, 0)))
