"""Files that are open for writing. Each is delivered by a clean close, and by nothing else."""

import io
import os
import tempfile
import threading
import warnings
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from fsspec.compression import compr
from fsspec.core import OpenFile
from fsspec.implementations.cached import CachingFileSystem

from countdown._caller import caller
from countdown._closing import CallStack, Cause, is_silent_exit


class _ClosedWithCare:
    """A finaliser's close leaves the file open, and an exception's discards it."""

    closed: Any
    _at_open: CallStack
    _is_wrapper_dropped = False

    def close(self) -> None:
        is_wrapper_dropped, self._is_wrapper_dropped = self._is_wrapper_dropped, False
        if self.closed or is_wrapper_dropped:
            return
        stack = CallStack.now()
        cause = stack.cause_of_close(self._at_open)
        try:
            if cause is Cause.EXCEPTION and stack.error is not None:
                if is_silent_exit(stack.error):
                    # The job would pass for a success. It may have been cancelled amid the file.
                    raise ValueError("a file was open at the exit, so it was not delivered")
                raise stack.error
            if cause is Cause.PROGRAM:
                self.finish()
        except BaseException:
            self.discard()
            raise

    def finish(self) -> None:
        raise NotImplementedError

    def discard(self) -> None:
        raise NotImplementedError

    def _dealloc_warn(self, _wrapper: object) -> None:
        """Python's text and buffered wrappers call this when they are dropped, and then close."""
        self._is_wrapper_dropped = True


class WritingFile(_ClosedWithCare, io.BufferedRandom):
    """Gathers its bytes in a temporary file, whose path it then gives to ``deliver``."""

    mode = "wb"

    def __init__(self, path: str, deliver: Callable[[str], None], autocommit: bool) -> None:
        descriptor, self._local = tempfile.mkstemp(prefix="countdown-put-")
        super().__init__(io.FileIO(descriptor, "r+"))
        self.path, self._deliver, self.autocommit = path, deliver, autocommit
        self._at_open, self._pid, self._is_whole = CallStack.now(), os.getpid(), False
        self._closer: str | None = None
        self._is_cancelled = self._is_kept = False
        # Another thread may end its transaction while it is being closed.
        self._closing = threading.RLock()

    def finish(self) -> None:
        with self._closing:
            io.BufferedRandom.close(self)
            self._is_whole, self._closer = True, caller()
            if self._is_cancelled:
                raise ValueError(f"its transaction has ended, and did not deliver {self._keep()}")
        if self.autocommit:
            self.commit()

    def commit(self) -> None:
        """Delivers the file, unless it was discarded. A failure discards it."""
        try:
            self.deliver()
        finally:
            self.discard()

    def deliver(self) -> None:
        """Like :meth:`commit`, but a failure leaves the file for :meth:`cancel`."""
        self.require_closed()
        if self._is_whole:
            self._deliver(self._local)
        self.discard()

    def cancel(self, starter: str | None) -> str | None:
        """Sees that it is never delivered, and describes it unless it is gone already.

        Only what the transaction's ``starter`` has closed is deleted. A later close raises.
        """
        with self._closing:
            self._is_cancelled = True
            if not self.closed:
                return f"{self.path!r} (still open)"
            if not self._is_whole:
                return None
            if self._closer != starter:
                return self._keep()
            self.discard()
            return repr(self.path)

    def discard(self) -> None:
        """Closes the file and delivers nothing."""
        self.raw.close()
        self._is_whole = False
        # After a fork, the parent still writes it.
        if self._pid == os.getpid() and not self._is_kept:
            with suppress(FileNotFoundError):
                os.unlink(self._local)

    def require_closed(self) -> None:
        with self._closing:
            if not self.closed:
                raise ValueError(
                    f"{self.path!r} is still open; close it before the transaction ends"
                )

    def whereabouts(self) -> str:
        return f"{self.path!r} (kept in {self._local})"

    def _keep(self) -> str:
        self._is_kept, self._is_whole = True, False
        return self.whereabouts()

    def __del__(self) -> None:
        if getattr(self, "_pid", None) == os.getpid() and not self.closed:
            self.discard()
            warnings.warn(f"{self.path!r} was never closed, so it was not delivered", stacklevel=1)


class PackedFile(_ClosedWithCare, io.BufferedIOBase):
    """A compressor over a ``WritingFile``. fsspec's own leave the file below them open."""

    mode = "wb"

    def __init__(self, file: WritingFile, compression: str) -> None:
        compressors: Any = compr
        self._file, self._packer = file, compressors[compression](file, mode="w")
        self._at_open = CallStack.now()

    def writable(self) -> bool:
        return True

    def tell(self) -> int:
        return int(self._packer.tell())

    def write(self, data: Any) -> int:
        self._packer.write(data)
        return memoryview(data).nbytes

    def finish(self) -> None:
        io.BufferedIOBase.close(self)
        self._packer.close()
        self._file.close()

    def discard(self) -> None:
        io.BufferedIOBase.close(self)
        self._file.discard()

    def __del__(self) -> None:
        """Being dropped is no clean close."""
        with suppress(Exception):
            self._packer.close()


def pack_open_files_of(filesystem: type) -> None:
    """Has ``fsspec.open(...).open()`` give a ``PackedFile`` there, so that its close delivers."""
    open_file: Any = OpenFile
    open_other = open_file.open

    def open_packed(wanted: Any) -> Any:
        if wanted.compression is None or "w" not in wanted.mode:
            return open_other(wanted)
        below = wanted.fs
        while isinstance(below, CachingFileSystem):
            below = below.fs
        if not isinstance(below, filesystem):
            return open_other(wanted)
        keys = ["compression"] + ["encoding", "errors", "newline"] * ("b" not in wanted.mode)
        file = wanted.fs.open(wanted.path, wanted.mode, **{it: getattr(wanted, it) for it in keys})
        wanted.fobjects = [file]
        return file

    open_file.open = open_packed
