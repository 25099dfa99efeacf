"""Keeps fsspec's caching layers from taking a refusal for absence, or keeping a trace of it.

They answer ``exists`` and ``cat`` by themselves, and catch every exception. They record a file as
cached before they have it. Nothing that the filesystem below does can get past that, so their
methods are replaced. Over any other filesystem they do what they did.
"""

import contextlib
import math
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from fsspec.implementations.cached import (
    CachingFileSystem,
    SimpleCacheFileSystem,
    WholeFileCacheFileSystem,
)

from countdown._callers import ABSENCE
from countdown._copying import named_when_complete

Method = Callable[..., Any]


def pass_refusals_of(filesystem: type) -> None:
    """From now on, a layer over a ``filesystem`` raises whatever that refuses."""

    def replace(layer_type: type, name: str, strict: Method) -> None:
        usual = getattr(layer_type, name)

        def method(layer: Any, *arguments: Any, **options: Any) -> Any:
            below = layer
            while below is not None and not isinstance(below, filesystem):
                below = getattr(below, "fs", None)
            if below is None:
                return usual(layer, *arguments, **options)
            return strict(usual, layer, *arguments, **options)

        setattr(layer_type, name, method)

    for name in ("exists", "isdir", "isfile"):
        replace(CachingFileSystem, name, _asking_below(name))
    for layer_type in (WholeFileCacheFileSystem, CachingFileSystem):
        replace(layer_type, "cat", _cat)
    replace(SimpleCacheFileSystem, "_open", _open)
    replace(WholeFileCacheFileSystem, "_open", _open)
    replace(WholeFileCacheFileSystem, "_make_local_details", _begin_entry)


def _asking_below(name: str) -> Method:
    return lambda _, layer, path, **options: getattr(layer.fs, name)(path, **options)


def _begin_entry(usual: Method, layer: Any, path: str) -> str:
    """The entry is current from now on, so the outdated file must not outlast a failed fetch.

    A file that another worker has just fetched stays, as that worker is about to open it.
    """
    cached = Path(layer.storage[-1], layer._mapper(path))
    with contextlib.suppress(FileNotFoundError):
        age = time.time() - cached.stat().st_ctime
        if (layer.check_files or age > (layer.expiry or math.inf)) and not layer._check_file(path):
            cached.unlink()
    return str(usual(layer, path))


def _open(usual: Method, layer: Any, path: str, mode: str = "rb", **options: Any) -> Any:
    """fsspec unpacks straight to the cached name."""
    inner = layer._strip_protocol(path)
    if layer.compression and mode == "rb" and not layer._check_file(inner):
        with (
            layer.fs.open(inner, compression=layer.compression) as unpacked,
            named_when_complete(Path(layer._make_local_details(inner))) as partial,
            partial.open("xb") as copy,
        ):
            shutil.copyfileobj(unpacked, copy)
        layer.save_cache()
    return usual(layer, path, mode, **options)


def _cat(
    usual: Method,
    layer: Any,
    path: Any,
    recursive: bool = False,
    on_error: str = "raise",
    **options: Any,
) -> Any:
    asked = "raise" if on_error == "raise" else "return"
    contents = usual(layer, path, recursive, asked, **options)
    for each, content in list(
        contents.items() if isinstance(contents, dict) else [(path, contents)]
    ):
        if isinstance(content, Exception):
            if not isinstance(content, ABSENCE) or content is contents:
                raise content
            if on_error == "omit":
                del contents[each]
    return contents
