"""Delivering files under a write capability, by ``countdown put``."""

import errno
import glob
import io
import os
import sys
import tempfile
import warnings
from collections.abc import Iterator
from functools import lru_cache
from typing import Any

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
        is_pattern = not os.path.lexists(source) and glob.has_magic(source)
        matches = sorted(glob.glob(source, recursive=True)) if is_pattern else [source]
        if not matches or not os.path.exists(matches[0]):
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), source)
        for match in matches:
            # A folder that ends in a slash has no last name, and so gives its contents.
            name = os.path.basename(match) if is_into or is_many or is_pattern else ""
            yield match, target if name in ("", ".") else f"{target}/{name}"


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
