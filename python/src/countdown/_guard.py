"""What a failed read leaves behind: the position that it began at, or a file that reads no more."""

import errno
import sys
import threading
import traceback
from collections.abc import Callable
from types import FrameType
from typing import Any, Protocol, TypeVar

from fsspec.core import OpenFile

from countdown._seeks import Seeks

T = TypeVar("T")


class Guarded(Protocol):
    def tell(self) -> int: ...

    def move(self, offset: int, whence: int = ..., /) -> int:
        """Seeks, without passing the guard."""


class Guard:
    """Every read and seek of one open file passes here, one at a time.

    A layer above the file, such as a text wrapper, drops what it has gathered when a read raises,
    and its caller would go on after a gap. Text wrappers are known by their use of ``read1``.
    ``is_wrapped`` says that there is such a layer whatever it calls, as with compression.
    The standard library's layers, which anyone may put on, are known when a read of theirs fails.
    """

    def __init__(self, is_wrapped: bool) -> None:
        self._is_wrapped = is_wrapped
        self._may_skip = False
        self._lock, self._seeks = threading.RLock(), Seeks()

    def repeatable(self, file: Guarded, read: Callable[..., T], *arguments: Any) -> T:
        """Reads for a caller that gets all of the result or none."""
        return self._read(file, read, arguments, False)

    def gathered(self, file: Guarded, read: Callable[..., T], *arguments: Any) -> T:
        """Reads for a layer that joins the result to others."""
        return self._read(file, read, arguments, True)

    def on_wrapped(self) -> None:
        self._is_wrapped = True

    def seek(self, file: Guarded, offset: int, whence: int) -> int:
        """For the file's own ``seek`` to call."""
        with self._lock:
            position = file.move(offset, whence)
            self._seeks.note(position, sys._getframe(1).f_back is not None)
            # A text wrapper seeks only when its caller does. Other layers seek by themselves.
            self._may_skip &= self._is_wrapped
            return position

    def _read(
        self, file: Guarded, read: Callable[..., T], arguments: tuple[Any, ...], skips: bool
    ) -> T:
        with self._lock:
            if self._may_skip:
                why = "a read failed midway, so the next could skip bytes; open the file again"
                raise OSError(errno.EIO, why)
            position = file.tell()
            start = self._seeks.start_of_read(position, lambda: _caller_of(file) is not None)
            if start != position:
                file.move(start)
            try:
                return read(*arguments)
            except BaseException:
                file.move(start)
                self._is_wrapped |= _is_read_by_standard_layer(file)
                self._may_skip = skips or self._is_wrapped
                raise


def _caller_of(file: Guarded) -> FrameType | None:
    """``None`` in a thread of a compiled library."""
    for frame, _ in traceback.walk_stack(sys._getframe(1)):
        if frame.f_globals is not globals() and frame.f_locals.get("self") is not file:
            return frame
    return None


def _is_read_by_standard_layer(file: Guarded) -> bool:
    """Whether the caller of ``file`` is a file object of ``gzip``, ``tarfile`` or the like.

    These call plain ``read``, as a program does that may repeat it, so only the stack tells.
    """
    if (frame := _caller_of(file)) is None:
        return False
    package = frame.f_globals.get("__name__", "").partition(".")[0]
    return package in sys.stdlib_module_names and hasattr(frame.f_locals.get("self"), "read")


def _guard_compressed_files() -> None:
    """``fsspec.open`` unpacks a file by itself, and does not tell the filesystem."""
    open_file: Any = OpenFile
    enter = open_file.__enter__

    def enter_and_tell(opened: Any) -> Any:
        file = enter(opened)
        guard = opened.compression and getattr(opened.fobjects[0], "_guard", None)
        if isinstance(guard, Guard):
            guard.on_wrapped()
        return file

    open_file.__enter__ = enter_and_tell


_guard_compressed_files()
