"""What a failed read leaves behind: the position that it began at, or a file that reads no more."""

import errno
import io
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")


class Guard:
    """Every read of one open file passes here.

    A layer above the file, such as a text wrapper, drops what it has gathered when a read raises,
    and its caller would go on after a gap. Text wrappers are known by their use of ``read1``.
    ``is_wrapped`` says that there is such a layer whatever it calls, as with compression.
    """

    def __init__(self, is_wrapped: bool) -> None:
        self._is_wrapped = is_wrapped
        self._may_skip = False

    def repeatable(self, file: io.IOBase, read: Callable[..., T], *arguments: Any) -> T:
        """Reads for a caller that gets all of the result or none."""
        return self._read(file, read, arguments, self._is_wrapped)

    def gathered(self, file: io.IOBase, read: Callable[..., T], *arguments: Any) -> T:
        """Reads for a layer that joins the result to others."""
        return self._read(file, read, arguments, True)

    def on_seek(self) -> None:
        """A text wrapper seeks only when its caller does. Other layers seek by themselves."""
        self._may_skip &= self._is_wrapped

    def _read(
        self, file: io.IOBase, read: Callable[..., T], arguments: tuple[Any, ...], skips: bool
    ) -> T:
        if self._may_skip:
            why = "a read failed midway, so the next could skip bytes; open the file again"
            raise OSError(errno.EIO, why)
        start = file.tell()
        try:
            return read(*arguments)
        except BaseException:
            file.seek(start)
            self._may_skip = skips
            raise
