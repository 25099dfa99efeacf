"""Files that are open for writing. Each is delivered by a clean close, and by nothing else."""

import io
import os
import tempfile
import warnings
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from fsspec.compression import compr
from fsspec.core import OpenFile
from fsspec.implementations.cached import CachingFileSystem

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

    def finish(self) -> None:
        io.BufferedRandom.close(self)
        self._is_whole = True
        if self.autocommit:
            self.commit()

    def commit(self) -> None:
        """Delivers the file, unless it was discarded. A failure discards it."""
        try:
            if not self.closed:
                raise ValueError(f"{self.path!r} is still open; close it before you commit it")
            if self._is_whole:
                # A fork may still have it open. That is no writer if the caller has it open too.
                with open(self._local, "r+b"):
                    self._deliver(self._local)
        finally:
            self.discard()

    def discard(self) -> None:
        """Closes the file and delivers nothing."""
        self.raw.close()
        self._is_whole = False
        # After a fork, the parent still writes it.
        if self._pid == os.getpid():
            with suppress(FileNotFoundError):
                os.unlink(self._local)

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
