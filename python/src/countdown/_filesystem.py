"""The fsspec filesystem."""

import errno
import io
import operator
import os
import unicodedata
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import datetime, timezone
from functools import partial, wraps
from pathlib import Path
from typing import IO, Any, NoReturn, TypeVar, cast

from fsspec.callbacks import DEFAULT_CALLBACK, Callback
from fsspec.core import get_compression
from fsspec.implementations.local import make_path_posix
from fsspec.spec import AbstractFileSystem

from countdown import _copying, _layers, _tree, _uploads, _wrappers, _writing
from countdown._cached_file import CachedFile
from countdown._cat import Bounds, cat, cat_ranges, side_by_side
from countdown._device import Device, StrPath
from countdown._errors import raise_unless_absent
from countdown._file import BLOCK_BYTES, CountdownFile
from countdown._gateway import GATEWAYS
from countdown._plan import Info, Step, as_pattern, plan
from countdown._requests import OneVersion, Requests
from countdown._transaction import NoTransaction, refuse
from countdown._written_file import PackedFile, WritingFile, pack_open_files_of

Method = TypeVar("Method", bound=Callable[..., Any])


def _in_one_version(method: Method) -> Method:
    """For every method that may make several requests."""

    @wraps(method)
    def fixed(fs: "CountdownFileSystem", *arguments: Any, **options: Any) -> Any:
        return method(fs._fixed(), *arguments, **options)

    return cast(Method, fixed)


class CountdownFileSystem(AbstractFileSystem):
    """Reads ``countdown://CAP/path``, or under a write capability delivers files there.

    Only real absence makes ``exists`` false or a listing shorter. Every other refusal is raised.
    Each call reads one version of a share.

    Args:
        home: The device to act as. Default: ``COUNTDOWN_HOME``, or else the command's own.
        binary: The program. Default: ``COUNTDOWN_BINARY``, or else ``countdown`` on the path.
        wait, replace, allow_revert, if_hash, message: The defaults of every write.
            ``fsspec.open`` passes them here.
    """

    protocol = "countdown"

    def __init__(
        self, home: StrPath | None = None, binary: StrPath | None = None, **options: Any
    ) -> None:
        super().__init__(**options)
        self._requests = Requests(Device.find(home, binary))
        self._write_defaults = _writing.keywords_in(options)

    def close(self) -> None:
        """Stops this device's gateways and so drops their caches. They restart on demand."""
        GATEWAYS.stop(self._requests.device)

    def info(self, path: str, **_: Any) -> Info:
        """``name``, ``type``, ``size`` and ``mtime`` of what ``path`` leads to.

        A file also has its BLAKE3 ``hash``, and ``executable``.
        """
        path = self._strip_protocol(path)
        return _info(path, self._requests.describe(path, "?stat"))

    def ls(self, path: str, detail: bool = True, **_: Any) -> list[Any]:
        """A folder's entries or a file's own, as :meth:`info` gives them or as paths."""
        path = self._strip_protocol(path)
        listed = self._requests.describe(path, "?list")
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

    @_in_one_version
    def walk(
        self,
        path: str,
        maxdepth: int | None = None,
        topdown: bool = True,
        on_error: str | Callable[[OSError], None] | None = None,
        **options: Any,
    ) -> Iterator[Any]:
        """As in fsspec, but a refusal is raised by default. ``find`` and ``glob`` rest on this."""
        on_error = on_error or raise_unless_absent
        yield from super().walk(path, maxdepth, topdown, on_error, **options)

    def find(
        self,
        path: str,
        maxdepth: int | None = None,
        withdirs: bool = False,
        detail: bool = False,
        **options: Any,
    ) -> Any:
        """As in fsspec. ``withdirs`` gives the whole tree, and so follows links.

        Those who ask for that, such as pyarrow, skip all but files and folders.
        """
        fixed = self._fixed()

        def search(top: str, depth: int | None) -> Any:
            return AbstractFileSystem.find(fixed, top, depth, withdirs, detail=True, **options)

        # Within another call, such as `glob`, a link stays one.
        if withdirs and fixed is not self:
            found = _tree.through_links(
                search, fixed._resolve, self._strip_protocol(path), maxdepth
            )
        else:
            found = search(path, maxdepth)
        return found if detail else list(found)

    @_in_one_version
    def expand_path(
        self, path: Any, recursive: bool = False, maxdepth: int | None = None, *_: Any, **__: Any
    ) -> list[str]:
        """As in fsspec, but a name that exists is never taken for a pattern."""
        if maxdepth is not None and maxdepth < 1:
            raise ValueError("maxdepth must be at least 1")
        found: set[str] = set()
        for each in self._strip_protocol(
            [path] if isinstance(path, (str, os.PathLike)) else list(path)
        ):
            if pattern := as_pattern(self, each):
                tops, depth = self.glob(pattern, maxdepth=maxdepth), maxdepth and maxdepth - 1
            else:
                tops, depth = [each] if not recursive or self.exists(each) else [], maxdepth
            found.update(tops)
            for top in tops if recursive and depth != 0 else []:
                found.update(self.find(top, depth, withdirs=True))
        if not found:
            raise FileNotFoundError(path)
        return sorted(found)

    du = _in_one_version(AbstractFileSystem.du)
    glob = _in_one_version(AbstractFileSystem.glob)
    sizes = _in_one_version(AbstractFileSystem.sizes)
    tree = _in_one_version(AbstractFileSystem.tree)

    def modified(self, path: str) -> datetime:
        info = self.info(path)
        if "mtime" not in info:
            # That of the top folder comes only with its listing.
            info = _info(path, self._requests.describe(info["name"], "?list"))
        if "mtime" not in info:
            raise NotImplementedError("this version of the share keeps no times")
        return datetime.fromtimestamp(info["mtime"], timezone.utc)

    def ukey(self, path: str) -> str:
        """A file's hash, which is the same under every capability."""
        return str(self.info(path).get("hash") or super().ukey(path))

    @_in_one_version
    def cat(
        self, path: Any, recursive: bool = False, on_error: str = "raise", **options: Any
    ) -> Any:
        """As in fsspec, but ``on_error`` is only about absence. Any other refusal is raised."""
        return cat(self, partial(self.cat_file, **options), path, recursive, on_error, side_by_side)

    @_in_one_version
    def cat_file(
        self, path: str, start: int | None = None, end: int | None = None, **_: Any
    ) -> bytes:
        """The bytes ``[start:end]``, for a unit for each block that they touch."""
        path, start = self._strip_protocol(path), operator.index(start or 0)
        end = None if end is None else operator.index(end)
        with self._requests.gateway(path):
            if start < 0 or (end is not None and end <= start):
                start, end, _step = slice(start, end).indices(self._file_info(path)["size"])
                if end <= start:
                    return b""
            with CountdownFile(self._requests, path, start, end) as file:
                return file.read(-1 if end is None else end - start)

    @_in_one_version
    def cat_ranges(
        self,
        paths: list[str],
        starts: Bounds,
        ends: Bounds,
        max_gap: int | None = None,
        on_error: str | None = None,
        **_: Any,
    ) -> list[bytes | Exception]:
        """Several ranges at once. The gateway decides what to fetch, so ``max_gap`` is ignored."""
        return cat_ranges(self.cat_file, side_by_side, paths, starts, ends, on_error)

    @_in_one_version
    def get(
        self,
        rpath: Any,
        lpath: Any,
        recursive: bool = False,
        callback: Callback = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **_: Any,
    ) -> None:
        """As in fsspec, but makes a true copy, and writes through no link out of ``lpath``."""
        within = None if isinstance(lpath, list) else Path(make_path_posix(os.fspath(lpath)))
        steps, folders = plan(self, rpath, lpath, recursive, maxdepth), []
        taken: dict[str, Path] = {}
        callback.set_size(len(steps))
        for step in callback.wrap(steps):
            target = _copying.place_of(step, within)
            _copying.take_name(target, taken)
            with callback.branched(step.source, str(step.target)) as progress:
                if folder := self._copy(step, target, progress):
                    folders.append((target, folder))
        # Every new name has changed their times.
        for target, folder in folders:
            _copying.set_attributes(target, folder)

    @_in_one_version
    def get_file(
        self,
        rpath: str,
        lpath: Any = None,
        callback: Callback = DEFAULT_CALLBACK,
        outfile: IO[bytes] | None = None,
        **_: Any,
    ) -> None:
        """Copies one file, which gets its name only when it is complete."""
        rpath = self._strip_protocol(rpath)
        if outfile is not None or hasattr(lpath, "write"):
            with _copying.open_whole(self._requests, rpath) as file:
                _copying.send(file, outfile or lpath, callback)
        else:
            step = Step(rpath, Path(lpath))
            self._copy(step, _copying.place_of(step, None), callback)

    def open(
        self,
        path: str,
        mode: str = "rb",
        block_size: int | None = None,
        cache_options: dict[str, Any] | None = None,
        compression: str | None = None,
        **options: Any,
    ) -> Any:
        """As in fsspec. A text or compressed file reads no more once a read has failed midway."""
        packing = get_compression(path, compression)
        if mode in ("w", "wt"):
            text = {key: options.pop(key, None) for key in ("encoding", "errors", "newline")}
            return io.TextIOWrapper(self.open(path, "wb", compression=packing, **options), **text)
        if mode == "wb" and packing is not None:
            return PackedFile(self.open(path, "wb", **options), packing)
        if mode == "wb":
            # fsspec would drop a last slash, and give a file without autocommit to a transaction.
            return self._open(path, mode, **options)
        options["is_wrapped"] = packing is not None
        return super().open(path, mode, block_size, cache_options, compression, **options)

    def put(
        self,
        lpath: Any,
        rpath: Any,
        recursive: bool = False,
        callback: Callback = DEFAULT_CALLBACK,
        maxdepth: int | None = None,
        **options: Any,
    ) -> None:
        """Returns once all is synced and published. Takes the keywords of every write.

        A writer cannot see the share, so ``rpath`` counts as a folder only if it ends in a slash.
        """
        if maxdepth is not None:
            raise ValueError("put takes no maxdepth; name the files instead")
        if isinstance(rpath, list):
            uploads = _uploads.pair_up(lpath, list(map(self._target, rpath)))
        else:
            uploads = list(_uploads.expand(lpath, self._target(rpath), recursive))
        _uploads.require_distinct(uploads)
        callback.set_size(len(uploads))
        chosen = _writing.options_of(**(self._write_defaults | options))
        _writing.put_all(self._requests.device, uploads, chosen)
        callback.relative_update(len(uploads))

    def put_file(
        self,
        lpath: StrPath,
        rpath: str,
        callback: Any = None,
        mode: str = "overwrite",
        **options: Any,
    ) -> None:
        """Like :meth:`put`, for one file."""
        upload = _uploads.one_file(lpath, self._target(rpath))
        progress, size = Callback.as_callback(callback), os.path.getsize(upload.local)
        progress.set_size(size)
        self._delivery(upload.path, {"mode": mode, **options})(upload.local)
        progress.relative_update(size)

    def pipe(self, path: Any, value: Any = None, **options: Any) -> None:
        """As in fsspec, which would drop a last slash."""
        for each, data in path.items() if isinstance(path, dict) else [(path, value)]:
            self.pipe_file(each, data, **options)

    def pipe_file(self, path: str, value: bytes, mode: str = "overwrite", **options: Any) -> None:
        _writing.options_of(mode=mode)
        with self.open(path, "wb", **options) as file:
            file.write(value)

    transaction = NoTransaction()
    start_transaction = end_transaction = refuse

    def makedirs(self, path: str, *_: Any, **__: Any) -> None:
        """Does nothing under a write capability, as each file brings its folders."""
        self._target(path)

    mkdir = makedirs

    def _refuse_to_write(self, *_: Any, **__: Any) -> NoReturn:
        raise OSError(errno.EROFS, "a share is read-only, but for whole files that a writer puts")

    rmdir = rm = rm_file = cp_file = mv = touch = _refuse_to_write

    def _target(self, written: StrPath) -> _uploads.Target:
        """Every write finds its place here."""
        path = str(self._strip_protocol(written))
        _writing.require_writable(self._requests.device, path)
        return _uploads.Target(path, str(written).endswith("/") or "/" not in path)

    def _file_target(self, written: StrPath) -> str:
        path, is_folder = self._target(written)
        if is_folder:
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), path)
        return path

    def _delivery(self, path: str, keywords: dict[str, Any]) -> Callable[[str], None]:
        """Gives the function that delivers a local file or folder at ``path``."""
        options = _writing.options_of(**(self._write_defaults | keywords))
        return partial(_writing.put, self._requests.device, path, options)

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
        is_wrapped: bool = False,
        **options: Any,
    ) -> CountdownFile | CachedFile | WritingFile:
        if mode == "wb":
            path = self._file_target(path)
            return WritingFile(path, self._delivery(path, options), autocommit)
        # `reference://` calls this with a URL.
        path = self._strip_protocol(path)
        if mode != "rb":
            self._refuse_to_write()
        if "cache_type" not in options:
            return CountdownFile(self._requests, path, is_wrapped=is_wrapped)
        # The caller wants one of fsspec's own caches.
        options |= {"block_size": block_size or BLOCK_BYTES, "cache_options": cache_options}
        fixed = self._fixed()
        file = CachedFile(self, fixed._requests, fixed._file_info(path), is_wrapped, options)
        file.start_cache()
        return file

    def _fixed(self) -> "CountdownFileSystem":
        """This filesystem, staying in the version that it first reads under each capability."""
        if isinstance(self._requests, OneVersion):
            return self
        return self._through(OneVersion(self._requests.device, self._requests.hashes))

    def _through(self, requests: Requests) -> "CountdownFileSystem":
        # `copy` would give the instance that fsspec has cached.
        other = object.__new__(type(self))
        vars(other).update(vars(self), _requests=requests)
        return other

    def _copy(self, step: Step, target: Path, callback: Callback) -> Info | None:
        """Returns the entry of a folder, which is dated last."""
        if step.link:
            _copying.write_link(target, step.link)
            return None
        try:
            file = _copying.open_whole(self._requests, step.source)
        except IsADirectoryError:
            if step.is_link:
                raise ValueError(
                    f"{step.source!r} is a link to a folder outside the copy; copy from higher up"
                ) from None
            _copying.write_folder(target)
            return self.info(step.source)
        with file:
            _copying.write_file(target, file, self.info(step.source), callback)
        return None

    def _file_info(self, path: str) -> Info:
        info = self.info(path)
        if info["type"] != "file":
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), path)
        return info

    def _resolve(self, path: str) -> tuple[str, Info] | None:
        """The real path and the entry of what ``path`` leads to. None for a dead link or a loop."""
        with suppress(FileNotFoundError, ValueError):
            entry = self._requests.describe(path, "?stat")
            return f"{path.partition('/')[0]}/{entry['path']}".rstrip("/"), _info(path, entry)
        return None

    def _type_of(self, path: str) -> str | None:
        with suppress(FileNotFoundError):
            return str(self.info(path)["type"])
        return None


_layers.adapt_layers_over(CountdownFileSystem)
_wrappers.adapt()


def _info(path: str, entry: Info) -> Info:
    info = {"name": path, "type": entry["type"], "size": entry["size"]}
    if entry["type"] == "folder":
        info["type"] = "directory"
    elif entry["type"] == "link":
        info |= {"islink": True, "destination": entry["target"]}
        info |= {"outside": True} if entry.get("outside") else {}
    else:
        info |= {"hash": entry["hash"], "executable": entry.get("executable", False)}
    if "modified_ns" in entry:
        info |= {"mtime": entry["modified_ns"] / 1e9, "mtime_ns": entry["modified_ns"]}
    return info


def _entry_info(folder: str, entry: Info) -> Info:
    name = unicodedata.normalize("NFC", entry["name"])
    spelling = {} if name == entry["name"] else {"spelling": entry["name"]}
    return _info(f"{folder}/{name}", entry) | spelling


pack_open_files_of(CountdownFileSystem)
