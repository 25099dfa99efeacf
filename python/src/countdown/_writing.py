"""Delivering files under a write capability, by ``countdown put``."""

import errno
import glob
import io
import os
import sys
import tempfile
import warnings
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Any

from fsspec.compression import compr

from countdown._device import Command, Device, StrPath


def require_writable(device: Device, path: str) -> None:
    """Raises EROFS if the capability of ``CAP/path`` only reads."""
    if not _writes(device, path.partition("/")[0]):
        raise OSError(errno.EROFS, "this capability is read-only")


@lru_cache(maxsize=1024)
def _writes(device: Device, cap: str) -> bool:
    return bool(Command(device, "show", "--", cap).result()["writes"])


def options_of(
    wait: bool = False, replace: bool = False, if_hash: str | None = None, **_: Any
) -> list[str]:
    """The command's options for these keywords."""
    chosen = {"--wait": wait, "--replace": replace, f"--if={if_hash}": if_hash is not None}
    return [option for option, is_chosen in chosen.items() if is_chosen]


def put(device: Device, local: StrPath, path: str, options: list[str]) -> None:
    """Returns once the file or folder ``local`` is synced and published at ``CAP/path``."""
    cap, _, inside = path.partition("/")
    to = [f"--path={inside}"] if inside else []
    Command(device, "put", *to, *options, "--", cap, os.fspath(local)).result()


def pairs(sources: Any, target: str, is_into: bool) -> Iterator[tuple[str, str]]:
    """Each local path and its path in the share. Several go into ``target`` under their names."""
    is_many = isinstance(sources, list)
    for source in map(os.fspath, sources if is_many else [sources]):
        if os.path.exists(source):
            # A folder that ends in a slash has no last name, and so gives its contents.
            found = {source: os.path.basename(source) if is_into or is_many else ""}
        else:
            found = _matches(source)
        if not found:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), source)
        for local, name in found.items():
            yield local, target if name in ("", ".") else f"{target}/{name}"


def _matches(pattern: str) -> dict[str, str]:
    """Each match that lies in no other, with its path below the pattern's last plain folder."""
    if not glob.has_magic(pattern):
        return {}
    top = next(folder for folder in Path(pattern).parents if not glob.has_magic(str(folder)))
    found = set(map(Path, glob.glob(pattern, recursive=True)))
    outermost = sorted(match for match in found if found.isdisjoint(match.parents))
    return {str(match): str(match.relative_to(top)) for match in outermost}


def require_distinct(pairs: list[tuple[str, str]]) -> None:
    """A capability may replace its own files, so the later source would win silently."""
    sources: dict[str, str] = {}
    for local, path in pairs:
        if not os.path.isdir(local) and sources.setdefault(path, local) != local:
            raise ValueError(f"two sources would both be put at {path!r}; name a target for each")


def require_overwrite_mode(mode: str) -> None:
    if mode != "overwrite":
        raise ValueError(f"mode={mode!r} cannot be kept, as a writer replaces its own files")


class WritingFile(io.BufferedRandom):
    """Gathers its bytes in a temporary file, and delivers them when it is closed.

    Nothing is delivered if an exception is what closes it, or if it is never closed.
    """

    def __init__(self, device: Device, path: str, options: list[str], autocommit: bool) -> None:
        descriptor, self._local = tempfile.mkstemp(prefix="countdown-put-")
        super().__init__(io.FileIO(descriptor, "r+"))
        self.path, self._device, self._options = path, device, options
        self._autocommit, self._handled, self._pid = autocommit, sys.exc_info()[1], os.getpid()

    def close(self) -> None:
        if self.closed:
            return
        try:
            super().close()
            # A text or compressed file passes on no exception, so this looks for one.
            error = sys.exc_info()[1]
            if error is not None and error is not self._handled:
                raise error
        except BaseException:
            self.discard()
            raise
        if self._autocommit:
            self.commit()

    def commit(self) -> None:
        """Delivers the file. Only a transaction need call this."""
        try:
            self._autocommit = False
            self.close()
            put(self._device, self._local, self.path, self._options)
        finally:
            self.discard()

    def discard(self) -> None:
        """Closes the file and delivers nothing."""
        self.raw.close()
        if os.path.exists(self._local):
            os.unlink(self._local)

    def __del__(self) -> None:
        if getattr(self, "_pid", None) == os.getpid() and not self.closed:
            self.discard()
            warnings.warn(f"{self.path!r} was never closed, so it was not delivered", stacklevel=1)


class PackedFile(io.BufferedIOBase):
    """A compressor over a ``WritingFile``. fsspec's own leave the file below them open."""

    def __init__(self, file: WritingFile, compression: str) -> None:
        compressors: Any = compr
        self._file, self._packer = file, compressors[compression](file, mode="w")

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return int(self._packer.tell())

    def write(self, data: Any) -> int:
        self._packer.write(data)
        return memoryview(data).nbytes

    def close(self) -> None:
        if not self.closed:
            super().close()
            with self._file:
                self._packer.close()

    def __del__(self) -> None:
        """Being dropped is no clean close."""
        with suppress(Exception):
            self._packer.close()


class TextFile(io.TextIOWrapper):
    def __del__(self) -> None:
        """Being dropped is no clean close."""
