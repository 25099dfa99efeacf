"""Keeps fsspec's caching layers from taking a refusal for absence, or keeping a trace of it.

They answer ``exists`` and ``cat`` by themselves, catch every exception, and record a file as cached
before they have it. Nothing that the filesystem below does can get past that. So a layer that is
put over Countdown becomes a subclass that asks it. Any other runs only fsspec's own methods.
"""

import shutil
import time
from functools import cache, partial
from pathlib import Path
from typing import IO, Any

from fsspec.implementations.cached import CachingFileSystem, WholeFileCacheFileSystem
from fsspec.spec import make_instance

from countdown._cat import cat
from countdown._copying import named_when_complete


def adapt_layers_over(filesystem: type) -> None:
    """Watches the attribute ``fs``: a layer's ``__init__`` may be what imports this package."""

    def attributes(layer: Any) -> Any:
        # A layer passes even `__dict__` down.
        return object.__getattribute__(layer, "__dict__")

    def put_over(layer: Any, below: Any) -> None:
        attributes(layer)["fs"] = below
        while below is not None and not isinstance(below, filesystem):
            below = getattr(below, "fs", None)
        if below is not None and not isinstance(layer, _Layer):
            layer.__class__ = _adapted(layer.__class__)

    CachingFileSystem.fs = property(lambda layer: attributes(layer).get("fs"), put_over)


@cache
def _adapted(kind: type) -> type:
    methods = _WholeFiles if issubclass(kind, WholeFileCacheFileSystem) else _Layer
    return type(kind.__name__, (methods, kind), {"_usual": kind})


class _Layer:
    """A layer finds only the names that fsspec knows, so helpers are functions."""

    def exists(self: Any, path: str, **options: Any) -> Any:
        return self.fs.exists(self._strip_protocol(path), **options)

    def isdir(self: Any, path: str) -> Any:
        return self.fs.isdir(self._strip_protocol(path))

    def isfile(self: Any, path: str) -> Any:
        return self.fs.isfile(self._strip_protocol(path))

    def get(self: Any, *arguments: Any, **options: Any) -> Any:
        return self.fs.get(*arguments, **options)

    def cat(
        self: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any
    ) -> Any:
        return cat(self.fs, partial(self.cat_file, **options), path, recursive, on_error)

    def __reduce__(self: Any) -> tuple[object, ...]:
        return make_instance, (type(self)._usual, self.storage_args, self.storage_options)


class _WholeFiles(_Layer):
    def cat(
        self: Any, path: Any, recursive: bool = False, on_error: str = "raise", **_: Any
    ) -> Any:
        with _Filling(self) as cache:
            return cat(
                cache.below, lambda it: cache.local(it).read_bytes(), path, recursive, on_error
            )

    def open_many(self: Any, files: Any, **_: Any) -> list[IO[Any]]:
        if "r" not in files.mode:
            return [self.fs.open(file.path, files.mode) for file in files]
        with _Filling(self) as cache:
            return [it.open(files.mode) for it in [cache.local(file.path) for file in files]]

    def _open(self: Any, path: str, mode: str = "rb", **options: Any) -> Any:
        path = self._strip_protocol(path)
        if mode != "rb":
            return self.fs._open(path, mode, **options)
        with _Filling(self) as cache:
            file: Any = cache.local(path).open(mode)
        # A filesystem above may infer the compression from it.
        file.original = path
        return file


class _Filling:
    """One call's use of a cache of whole files, in one version.

    A new copy takes the place of the old when it is whole, and is recorded last. So a failure
    changes nothing, and no other worker finds the file missing.
    """

    def __init__(self, layer: Any) -> None:
        self._layer = layer
        # What is below may be yet another layer.
        self.below = layer.fs._fixed() if hasattr(type(layer.fs), "_fixed") else layer.fs
        self._fetched: dict[str, dict[str, Any]] = {}

    def __enter__(self) -> "_Filling":
        return self

    def __exit__(self, *_: object) -> None:
        for path, details in self._fetched.items():
            self._layer._metadata.update_file(path, details)
        if self._fetched:
            self._layer._cache_size = None
            self._layer.save_cache()

    def local(self, path: str) -> Path:
        layer, below = self._layer, self.below
        found = layer._check_file(path)
        # `simplecache` keeps no details.
        details, name = found if isinstance(found, tuple) else ({}, found)
        if name and not (layer.check_files and details["uid"] != below.ukey(path)):
            return Path(name)
        name = layer._mapper(path)
        details = {"original": path, "fn": name, "blocks": True, "uid": below.ukey(path)}
        local = Path(layer.storage[-1], name)
        with named_when_complete(local) as working, working.open("xb") as copy:
            if layer.compression:
                with below.open(path, compression=layer.compression) as unpacked:
                    shutil.copyfileobj(unpacked, copy)
            else:
                below.get_file(path, copy)
        self._fetched[path] = details | {"time": time.time()}
        return local
