"""The fsspec filesystem."""

import errno
import os
import unicodedata
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime, timezone
from pathlib import Path
from typing import IO, Any, NoReturn

from fsspec.callbacks import DEFAULT_CALLBACK, Callback
from fsspec.spec import AbstractBufferedFile, AbstractFileSystem

from countdown._copying import Folders, Info, set_attributes, stays_inside
from countdown._device import Device, StrPath
from countdown._errors import ReplacedError
from countdown._file import BLOCK_BYTES, CountdownFile
from countdown._gateway import GATEWAYS

RANGES_AT_ONCE = 8

Bounds = int | None | list[int | None]


class CountdownFileSystem(AbstractFileSystem):
    """Read-only access to ``countdown://CAP/path``.

    Only real absence makes ``exists`` false or a listing shorter. Every other refusal is raised.

    Args:
        home: The device to act as. Default: ``COUNTDOWN_HOME``, or else the command's own.
        binary: The program. Default: ``COUNTDOWN_BINARY``, or else ``countdown`` on the path.
    """

    protocol = "countdown"

    def __init__(
        self, home: StrPath | None = None, binary: StrPath | None = None, **options: Any
    ) -> None:
        super().__init__(**options)
        self._device = Device.find(home, binary)

    def close(self) -> None:
        """Stops this device's gateways and so drops their caches. They restart on demand."""
        GATEWAYS.stop(self._device)

    def info(self, path: str, **_: Any) -> Info:
        """``name``, ``type``, ``size`` and ``mtime`` of what ``path`` leads to.

        A file also has its BLAKE3 ``hash``, and ``executable``.
        """
        path = self._strip_protocol(path)
        return _info(path, GATEWAYS.describe(self._device, path, "?stat"))

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        """A folder's entries or a file's own, as :meth:`info` gives them or as paths."""
        path = self._strip_protocol(path)
        listed = GATEWAYS.describe(self._device, path, "?list")
        if "entries" in listed:
            rows = [_entry_info(path, entry) for entry in listed["entries"]]
        else:
            rows = [_info(path, listed)]
        return rows if detail else [row["name"] for row in rows]

    def exists(self, path: str, **_: Any) -> bool:
        return self._type_of(path) is not None

    def isdir(self, path: str) -> bool:
        return self._type_of(path) == "directory"

    def isfile(self, path: str) -> bool:
        return self._type_of(path) == "file"

    def walk(
        self,
        path: str,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: str | Callable[[OSError], None] | None = None,
        **options: Any,
    ) -> Iterator[Any]:
        """As in fsspec, but a refusal is raised by default. ``find`` and ``glob`` rest on this."""
        on_error = on_error or _raise_unless_absent
        yield from super().walk(path, maxdepth, topdown, on_error, **options)

    def modified(self, path: str) -> datetime:
        info = self.info(path)
        if "mtime" not in info:
            raise NotImplementedError("this version of the share keeps no times")
        return datetime.fromtimestamp(info["mtime"], timezone.utc)

    def ukey(self, path: str) -> str:
        """A file's hash, which is the same under every capability."""
        return str(self.info(path).get("hash") or super().ukey(path))

    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        """The bytes ``[start:end]``, for a unit for each block that they touch."""
        path, start = self._strip_protocol(path), start or 0
        content = None
        if start < 0 or (end is not None and end <= start):
            info = self.info(path)
            start, end, _step = slice(start, end).indices(info["size"])
            content = info.get("hash")
            if end <= start:
                return b""
        with CountdownFile(self._device, path, start, end, content) as file:
            return file.read(-1 if end is None else end - start)

    def cat_ranges(
        self,
        paths: list[str],
        starts: Bounds,
        ends: Bounds,
        max_gap: int | None = None,
        on_error: str = "return",
        **_: Any,
    ) -> list[bytes | Exception]:
        """Several ranges at once. The gateway decides what to fetch, so ``max_gap`` is ignored."""

        def fetch(job: tuple[str, int | None, int | None]) -> bytes | Exception:
            try:
                return self.cat_file(*job)
            except (OSError, ValueError) as error:
                if on_error == "return":
                    return error
                raise

        if not isinstance(paths, list):
            raise TypeError("paths must be a list")
        starts = starts if isinstance(starts, list) else [starts] * len(paths)
        ends = ends if isinstance(ends, list) else [ends] * len(paths)
        jobs = list(zip(paths, starts, ends, strict=True))
        with ThreadPoolExecutor(RANGES_AT_ONCE) as pool:
            return list(pool.map(fetch, jobs))

    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Callback = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """As in fsspec, but never writes through a link that leads out of ``lpath``.

        A recursive copy raises ``ReplacedError`` if a new version changed its source meanwhile.
        """

        def contents() -> dict[str, Info | None]:
            """Without the times of folders, as the top's is unknown until it is listed."""
            return {
                path: None if info["type"] == "directory" else info
                for top in (self.expand_path(rpath) if recursive else [])
                for path, info in self.find(top, maxdepth, withdirs=True, detail=True).items()
            }

        within = None if isinstance(lpath, list) else Path(lpath).expanduser()
        lpath = lpath if within is None else os.fspath(lpath)
        folders, before = Folders(self.ls), contents()
        options |= {"within": within, "folders": folders}
        super().get(rpath, lpath, recursive, callback, maxdepth, **options)
        if contents() != before:
            raise ReplacedError(errno.EIO, f"{rpath!r} changed meanwhile; get it again")
        folders.finish()

    def get_file(
        self,
        rpath: str,
        lpath: Any = None,
        callback: Callback = DEFAULT_CALLBACK,
        outfile: IO[bytes] | None = None,
        within: Path | None = None,
        folders: Folders | None = None,
        **_: Any,
    ) -> None:
        """Copies one file, which gets its name only when it is complete."""
        if outfile is not None or hasattr(lpath, "write"):
            self._copy(rpath, outfile or lpath, callback)
            return
        rpath, target = self._strip_protocol(rpath), Path(lpath)
        found = folders.find(rpath) if folders else None
        if found:
            target = found[0].target / found[1].get("spelling", target.name)
        if within is not None and not target.resolve().is_relative_to(within.resolve()):
            raise ValueError(f"a link leads {str(target)!r} out of the destination; remove it")
        if found and target.is_symlink():
            target.unlink()
        target.parent.mkdir(parents=True, exist_ok=True)
        partial = target.with_name(f".countdown-{uuid.uuid4().hex}")
        try:
            if found and found[1]["type"] == "link" and stays_inside(found[1], found[0]):
                partial.symlink_to(found[1]["destination"])
                set_attributes(partial, found[1])
            else:
                with partial.open("xb") as file:
                    copied = self._copy(rpath, file, callback)
                info = self.info(rpath)
                if info.get("hash") != copied:
                    raise ReplacedError(errno.EIO, f"{rpath!r} changed meanwhile; get it again")
                set_attributes(partial, info)
            partial.replace(target)
        except IsADirectoryError:
            if not self.isdir(rpath):
                raise
            if found and found[1]["type"] == "link":
                raise ValueError(
                    f"{rpath!r} is a link to a folder outside the copy; copy from higher up"
                ) from None
            target.mkdir(exist_ok=True)
            if folders:
                folders.add(rpath, target, self.info(rpath))
        finally:
            partial.unlink(missing_ok=True)

    def _refuse_to_write(self, *_: Any, **__: Any) -> NoReturn:
        raise OSError(errno.EROFS, "a capability is read-only")

    mkdir = makedirs = rmdir = rm = rm_file = _refuse_to_write
    cp_file = mv = touch = pipe_file = put_file = _refuse_to_write

    @classmethod
    def _strip_protocol(cls, path: Any) -> Any:
        """Paths are in NFC, so patterns must too."""
        if isinstance(path, list):
            return [cls._strip_protocol(each) for each in path]
        return unicodedata.normalize("NFC", super()._strip_protocol(path))

    def _open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        autocommit: bool = True,
        cache_options: dict[str, Any] | None = None,
        **options: Any,
    ) -> CountdownFile | AbstractBufferedFile:
        if mode != "rb":
            self._refuse_to_write()
        if "cache_type" not in options:
            return CountdownFile(self._device, path)
        # The caller wants one of fsspec's own caches.
        options |= {"cache_options": cache_options}
        return _CachedFile(self, self.info(path), block_size or BLOCK_BYTES, options)

    def _copy(self, path: str, to: IO[bytes], callback: Callback) -> str | None:
        """Returns the hash of what it copied."""
        with CountdownFile(self._device, self._strip_protocol(path), end=None) as file:
            callback.set_size(file.size)
            while chunk := file.read(BLOCK_BYTES):
                to.write(chunk)
                callback.relative_update(len(chunk))
            return file.hash

    def _type_of(self, path: str) -> str | None:
        with suppress(FileNotFoundError):
            return str(self.info(path)["type"])
        return None


class _CachedFile(AbstractBufferedFile):
    """Reads the bytes that its path had when it was opened, and so does a pickled copy."""

    def __init__(
        self,
        fs: CountdownFileSystem,
        info: Info,
        block_size: int,
        options: dict[str, Any],
    ) -> None:
        self._arguments = (fs, info, block_size, options)
        self._source = (fs._device, info["name"], info.get("hash"))
        super().__init__(fs, info["name"], "rb", block_size, **options | {"size": info["size"]})
        self.details = info

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), self._arguments, {"loc": self.loc}

    def _fetch_range(self, start: int, end: int) -> bytes:
        device, path, content = self._source
        if end <= start:
            return b""
        with CountdownFile(device, path, start, end, content) as file:
            return file.read(end - start)


def _info(path: str, entry: Info) -> Info:
    info = {"name": path, "type": entry["type"], "size": entry["size"]}
    if entry["type"] == "folder":
        info["type"] = "directory"
    elif entry["type"] == "link":
        info |= {"islink": True, "destination": entry["target"]}
    else:
        info |= {"hash": entry["hash"], "executable": entry.get("executable", False)}
    if "modified_ns" in entry:
        info |= {"mtime": entry["modified_ns"] / 1e9, "mtime_ns": entry["modified_ns"]}
    return info


def _entry_info(folder: str, entry: Info) -> Info:
    name = unicodedata.normalize("NFC", entry["name"])
    spelling = {} if name == entry["name"] else {"spelling": entry["name"]}
    return _info(f"{folder}/{name}", entry) | spelling


def _raise_unless_absent(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error
