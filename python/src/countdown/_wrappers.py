"""Keeps fsspec's ``generic`` and its archives from taking a refusal for absence.

They catch every error of the filesystem below. Other filesystems' paths and errors pass as before.
"""

from collections.abc import Callable
from functools import partial, wraps
from inspect import iscoroutinefunction
from typing import Any

import fsspec.archive
import fsspec.asyn
import fsspec.generic

from countdown._errors import REFUSALS, raise_unless_absent

_asyn: Any = fsspec.asyn
_generic: Any = fsspec.generic
_Generic = _generic.GenericFileSystem
_Archive: Any = fsspec.archive.AbstractArchiveFileSystem
_QUESTIONS = ("exists", "isdir", "isfile")


def adapt() -> None:
    """Replaces their methods."""
    _replace(_Generic, "_open", _open)
    _replace(_Generic, "walk", _walk)
    _replace(_Generic, "_walk", _walk)
    for question in _QUESTIONS:
        _replace(_Generic, f"_{question}", partial(_ask, question))
    _replace(_Generic, "_cat", _cat)
    # One of these may be what imports this package. Each has bound its blocking twins already.
    for fs in list(_Generic._cache.values()):
        for name in (*_QUESTIONS, "cat"):
            setattr(fs, name, _asyn.sync_wrapper(getattr(fs, f"_{name}"), obj=fs))
    _replace(_Archive, "cat", _cat_members)


def _replace(kind: type, name: str, new: Callable[..., Any]) -> None:
    """``new`` gets the old method as its first argument."""
    old = getattr(kind, name)

    def method(*arguments: Any, **options: Any) -> Any:
        return new(old, *arguments, **options)

    async def coroutine(*arguments: Any, **options: Any) -> Any:
        return await new(old, *arguments, **options)

    # fsspec makes a blocking twin of each coroutine.
    setattr(kind, name, wraps(old)(coroutine if iscoroutinefunction(old) else method))


def _is_ours(path: Any) -> bool:
    return str(path).startswith("countdown://")


def _below(fs: Any, path: str) -> Any:
    return _generic._resolve_fs(path, fs.method, storage_options=getattr(fs, "st_opts", None))


def _open(old: Any, fs: Any, path: str, mode: str = "rb", *more: Any, **options: Any) -> Any:
    """``generic`` fetches each block of an open file by path, so it gets Countdown's own file."""
    if mode != "rb" or not _is_ours(path):
        return old(fs, path, mode, *more, **options)
    below = _below(fs, path)
    return below._open(below._strip_protocol(path), mode, *more, **options)


async def _ask(question: str, old: Any, fs: Any, path: str, **options: Any) -> Any:
    if _is_ours(path):
        return getattr(_below(fs, path), question)(path)
    return await old(fs, path, **options)


def _walk(old: Any, fs: Any, path: str, *more: Any, **options: Any) -> Any:
    if _is_ours(path) and len(more) < 3:
        options.setdefault("on_error", raise_unless_absent)
    return old(fs, path, *more, **options)


async def _cat(
    old: Any, fs: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any
) -> Any:
    found = await old(fs, path, recursive, "return" if on_error == "omit" else on_error, **options)
    return _unless_refused(found, on_error)


def _cat_members(
    old: Any, fs: Any, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any
) -> Any:
    found = old(fs, path, recursive, "return" if on_error == "omit" else on_error, **options)
    return _unless_refused(found, on_error)


def _unless_refused(found: Any, on_error: str) -> Any:
    """As Countdown's own ``cat``: whatever ``on_error`` says, a refusal is raised."""
    if not isinstance(found, dict):
        return found
    for result in found.values():
        if isinstance(result, REFUSALS):
            raise result
    if on_error == "omit":
        return {name: it for name, it in found.items() if not isinstance(it, Exception)}
    return found
