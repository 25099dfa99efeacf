"""Keeps fsspec's ``generic`` and its archives from taking a refusal for absence.

They catch every error of the filesystem below, and ``dir::`` would ignore a transaction.
Other filesystems' paths and errors pass as before.
"""

from collections.abc import Callable
from functools import partial, wraps
from inspect import iscoroutinefunction
from typing import Any

import fsspec.archive
import fsspec.asyn
import fsspec.generic
from fsspec.implementations.dirfs import DirFileSystem
from fsspec.spec import AbstractFileSystem

from countdown._errors import REFUSALS, raise_unless_absent

_asyn: Any = fsspec.asyn
_generic: Any = fsspec.generic
_Generic = _generic.GenericFileSystem
_Archive: Any = fsspec.archive.AbstractArchiveFileSystem
_Dir: Any = DirFileSystem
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
    if vars(fsspec)["__version__"] < "2027":
        _replace(_generic, "copy_file_op", _copy_files)
    _Dir.transaction = property(_transaction_of_dir)
    _replace(_Dir, "start_transaction", _start_in_dir)


def _replace(kind: object, name: str, new: Callable[..., Any]) -> None:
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


def _is_over_ours(fs: Any) -> bool:
    while fs is not None and getattr(fs, "protocol", None) != "countdown":
        fs = getattr(fs, "fs", None)
    return fs is not None


def _transaction_of_dir(fs: Any) -> Any:
    of_any: Any = AbstractFileSystem.transaction
    return fs.fs.transaction if _is_over_ours(fs) else of_any.fget(fs)


def _start_in_dir(old: Any, fs: Any) -> Any:
    return fs.fs.start_transaction() if _is_over_ours(fs) else old(fs)


async def _copy_files(
    old: Any, source: Any, paths: Any, target: Any, *more: Any, on_error: str = "ignore"
) -> Any:
    """Before fsspec 2027.1, ``rsync`` and ``copy`` ignore every error by default."""
    if on_error == "ignore" and (_is_over_ours(source) or _is_over_ours(target)):
        on_error = "raise"
    return await old(source, paths, target, *more, on_error=on_error)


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
