"""What fsspec's caching layers keep on disk. Other threads and processes may share the folder,
and anyone may delete it at any time."""

import errno
import fcntl
import hashlib
import os
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from fsspec.implementations.cache_mapper import HashCacheMapper
from fsspec.implementations.cache_metadata import CacheMetadata
from fsspec.implementations.cached import SimpleCacheFileSystem

from countdown import _deaf_callers
from countdown._copying import named_when_complete
from countdown._errors import ABSENCE
from countdown._file import GuardedReader

_SUM_BYTES = 16

# Threads that saved fsspec's record of whole files at once would drop each other's entries.
_recording = threading.Lock()
os.register_at_fork(
    before=_recording.acquire, after_in_parent=_recording.release, after_in_child=_recording.release
)


@contextmanager
def _using(storage: str, path: str) -> Iterator[None]:
    """Keeps trouble with the cache's folder from passing for the absence of ``path``."""
    with _deaf_callers.heard(path):
        try:
            yield
        except ABSENCE as error:
            name = error.filename
            if name and Path(os.path.abspath(name)).is_relative_to(os.path.abspath(storage)):
                why = f"the cache changed while {path!r} was read; try again"
                raise OSError(errno.EIO, why) from error
            raise


class Filling:
    """One call's use of a layer, which reads from ``below``.

    A new copy takes the place of the old when it is whole, and is recorded last. So a failure
    changes nothing, and no other worker finds the file missing.
    """

    def __init__(self, layer: Any, below: Any) -> None:
        self._layer, self.below = layer, below
        self._fetched: dict[str, dict[str, Any]] = {}

    def __enter__(self) -> "Filling":
        return self

    def __exit__(self, *_: object) -> None:
        layer = self._layer
        if not self._fetched or isinstance(layer, SimpleCacheFileSystem):
            return
        # To save the layer's own record would undo what others have recorded since it was loaded.
        record = CacheMetadata(layer.storage[-1:])
        # What is not recorded is only fetched again.
        with _recording, suppress(OSError):
            for path, details in self._fetched.items():
                if _is_recorded(Path(layer.storage[-1], details["fn"]), details):
                    record.update_file(path, details)
            record.save()
            layer.load_cache()

    def open(self, path: str, mode: str) -> Any:
        """The whole copy of ``path``, which is fetched if need be."""
        layer = self._layer
        local = Path(layer.storage[-1], layer._mapper(path))
        with _using(layer.storage[-1], path):
            if type(layer._mapper) is HashCacheMapper:
                file: Any = (self._find(path, local) or self._fetch(path, local)).open(mode)
            else:
                file = self._open_shared_name(path, local, mode)
        size = os.fstat(file.fileno()).st_size
        if "b" in mode:
            # A compiled library's threads may share it.
            file = GuardedReader(file.detach(), size)
        # A filesystem above may infer the compression from the first.
        file.original, file.size = path, size
        return file

    def _open_shared_name(self, path: str, local: Path, mode: str) -> Any:
        """With ``same_names`` several paths have one copy, so a note beside it says whose it is."""
        local.parent.mkdir(parents=True, exist_ok=True)
        with local.with_name(f".countdown-{_digest(local.name)}").open("ab+", 0) as note:
            fcntl.flock(note, fcntl.LOCK_EX)
            try:
                note.seek(0)
                if note.read() != path.encode() or not (self._find(path, local) and local.exists()):
                    note.truncate(0)
                    os.fsync(note)
                    self._fetch(path, local)
                    note.write(path.encode())
                file = local.open(mode)
                # If the folder was deleted meanwhile, the lock has kept nobody out.
                if not os.fstat(note.fileno()).st_nlink:
                    file.close()
                    local.unlink()
                    raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), note.name)
                return file
            finally:
                # To close it is not enough if the process has forked.
                fcntl.flock(note, fcntl.LOCK_UN)

    def _find(self, path: str, local: Path) -> Path | None:
        if path in self._fetched:
            return local
        if not (found := self._layer._check_file(path)):
            return None
        # `simplecache` keeps no details.
        details, name = found if isinstance(found, tuple) else ({"blocks": True}, found)
        is_stale = self._layer.check_files and not (
            details["uid"] == self.below.ukey(path) and _is_recorded(Path(name), details)
        )
        return Path(name) if details["blocks"] is True and not is_stale else None

    def _fetch(self, path: str, local: Path) -> Path:
        layer, below = self._layer, self.below
        details = {"original": path, "fn": layer._mapper(path), "uid": below.ukey(path)}
        with named_when_complete(local) as working, working.open("xb") as copy:
            if layer.compression:
                with below.open(path, compression=layer.compression) as unpacked:
                    shutil.copyfileobj(unpacked, copy)
            else:
                below.get_file(path, copy)
            copy.flush()
            os.fsync(copy)
            details |= {"blocks": True, "time": os.fstat(copy.fileno()).st_mtime}
        self._fetched[path] = details
        return local


class KeptBlocks:
    """The blocks of one content in a sparse file, which ends with a checksum for each.

    A block counts only if it has its checksum, so there is no record that could outlive the bytes.
    """

    def __init__(self, storage: str, path: str, info: dict[str, Any], block_bytes: int) -> None:
        self._storage, self._path = storage, path
        self._size, self._block_bytes = info["size"], block_bytes
        self._checked: set[int] = set()
        name = Path(storage, f"{_digest(path)}-{info['hash']}-{block_bytes}.blocks")
        with _using(storage, path):
            name.parent.mkdir(parents=True, exist_ok=True)
            self._file = open(os.open(name, os.O_RDWR | os.O_CREAT, 0o666), "rb+", 0)  # noqa: SIM115

    @staticmethod
    def delete(storage: str, path: str | None = None, older_than: float = 0) -> None:
        for name in Path(storage).glob(f"{_digest(path) if path else '*'}-*.blocks"):
            with suppress(FileNotFoundError):
                if path or 0 < older_than < time.time() - name.stat().st_mtime:
                    name.unlink()

    def read(self, start: int, end: int, fetch: Callable[[int, int], bytes]) -> bytes:
        """The bytes ``[start:end]``, which must be in the file."""
        pieces = []
        with _using(self._storage, self._path):
            for first in range(start - start % self._block_bytes, end, self._block_bytes):
                last = min(first + self._block_bytes, self._size)
                pieces.append(self._piece(first, last, max(start, first), min(end, last), fetch))
        return b"".join(pieces)

    def close(self) -> None:
        self._file.close()

    def _piece(
        self, first: int, last: int, start: int, end: int, fetch: Callable[[int, int], bytes]
    ) -> bytes:
        file, sum_at = self._file.fileno(), self._size + first // self._block_bytes * _SUM_BYTES
        if (
            first in self._checked
            and len(kept := os.pread(file, end - start, start)) == end - start
        ):
            return kept
        block = os.pread(file, last - first, first)
        if os.pread(file, _SUM_BYTES, sum_at) == _checksum(block):
            self._checked.add(first)
        else:
            block = fetch(first, last)
            os.pwrite(file, block, first)
            os.pwrite(file, _checksum(block), sum_at)
        return block[start - first : end - first]


def _is_recorded(copy: Path, details: dict[str, Any]) -> bool:
    """False if another worker has replaced the copy that ``details`` are about."""
    with suppress(FileNotFoundError):
        return bool(copy.stat().st_mtime == details["time"])
    return False


def _checksum(block: bytes) -> bytes:
    return hashlib.sha256(block).digest()[:_SUM_BYTES]


def _digest(name: str) -> str:
    return hashlib.sha256(name.encode()).hexdigest()
