"""Decides which local files a ``put`` stands for, and where each goes."""

import errno
import glob
import os
import unicodedata
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from fsspec.implementations.local import LocalFileSystem, make_path_posix

from countdown._device import StrPath


class Upload(NamedTuple):
    """A file, or a folder with all that is in it, and its ``CAP/path``."""

    local: str
    path: str

    def files(self) -> Iterator["Upload"]:
        if not os.path.isdir(self.local):
            yield self
            return
        with os.scandir(self.local) as entries:
            for entry in entries:
                inner = Upload(entry.path, f"{self.path}/{entry.name}")
                yield from [inner] if entry.is_symlink() else inner.files()


class Target(NamedTuple):
    """A writer cannot see the share, so only its own words say whether ``path`` is a folder."""

    path: str
    is_folder: bool

    def take(self, local: str) -> Upload:
        # A folder that ends in a slash has no last name, and so gives its contents.
        name = os.path.basename(local) if self.is_folder else ""
        return Upload(local, self.path if name in ("", ".") else f"{self.path}/{name}")


def one_file(source: StrPath, target: Target) -> Upload:
    local = _local_path(source)
    if os.path.isdir(local):
        raise IsADirectoryError(errno.EISDIR, "put a folder by itself, with recursive=True", local)
    os.stat(local)
    return target.take(local)


def expand(sources: Any, target: Target, recursive: bool) -> Iterator[Upload]:
    """``sources`` is a path, a pattern, or a list of those. A name that exists is no pattern."""
    is_list = not isinstance(sources, (str, os.PathLike))
    target = Target(target.path, target.is_folder or is_list)
    for source in map(_local_path, sources if is_list else [sources]):
        if os.path.exists(source) or not glob.has_magic(source):
            is_tree = recursive and os.path.isdir(source)
            found = [target.take(source) if is_tree else one_file(source, target)]
        else:
            found = [
                it for it in _matches(source, target) if recursive or not os.path.isdir(it.local)
            ]
        if not found:
            raise FileNotFoundError(errno.ENOENT, "no file matches", source)
        every = {Path(it.local) for it in found}
        yield from (it for it in found if every.isdisjoint(Path(it.local).parents))


def pair_up(sources: Any, targets: list[Target]) -> list[Upload]:
    """One file for each target. ``sources`` is a list of files, or a pattern for them."""
    if isinstance(sources, (str, os.PathLike)):
        sources = sorted(it.local for it in expand([sources], Target("", True), recursive=False))
    return [one_file(*pair) for pair in zip(sources, targets, strict=True)]


def require_distinct(uploads: Iterable[Upload]) -> None:
    """A capability may replace its own files, so the later source would win silently."""
    sources: dict[str, str] = {}
    for upload in uploads:
        for local, path in upload.files():
            if sources.setdefault(unicodedata.normalize("NFC", path), local) != local:
                raise ValueError(f"two sources would both be put at {path!r}; put each by itself")


def _local_path(source: StrPath) -> str:
    """As fsspec reads it, with ``~`` and ``file://``. It keeps an ending that means "contents"."""
    written = os.fspath(source)
    if not written:
        raise FileNotFoundError(errno.ENOENT, "the source's path is empty", written)
    path = str(make_path_posix(LocalFileSystem._strip_protocol(written)))  # type: ignore[no-untyped-call]
    return os.path.join(path, "") if os.path.basename(written) in ("", ".") else path


def _matches(pattern: str, target: Target) -> Iterator[Upload]:
    """Each keeps its path below the pattern's last plain folder, however many others match."""
    top = next(it for it in Path(pattern).parents if it.is_dir() or not glob.has_magic(str(it)))
    if glob.has_magic(str(top)):
        ending = "/" * pattern.endswith("/")
        pattern = f"{glob.escape(str(top))}/{Path(pattern).relative_to(top)}{ending}"
    for match in LocalFileSystem().glob(pattern):  # type: ignore[no-untyped-call]
        yield Upload(match, "/".join([target.path, *Path(match).relative_to(top).parts]))
