"""A seekable file, read through ranges that grow while its reader is sequential."""

import errno
import io
import os
from collections.abc import Callable
from typing import TYPE_CHECKING, TypeVar

from countdown._device import Device
from countdown._gateway import GATEWAYS, Reply, lost
from countdown._http import BROKEN

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

# What one unit pays for, and so the cheapest place to end a range.
BLOCK_BYTES = 1 << 20
BUFFER_BYTES = 64 << 10

T = TypeVar("T")


class CountdownFile(io.BufferedReader):
    """A file of ``size`` bytes at ``path``. A read is short only at its end.

    A read that raises leaves the position where it was, so it can be repeated after a top-up.
    All its bytes are those of one ``hash``, whatever is published while it is open.
    """

    def __init__(
        self,
        device: Device,
        path: str,
        start: int = 0,
        end: int | None = BLOCK_BYTES,
        content: str | None = None,
    ):
        """Opens at ``start`` and asks for the bytes up to ``end``, which also tell the size.

        With ``content``, it opens only the file that has this hash.
        """
        raw = _Ranges(device, path, start, end, content)
        super().__init__(raw, BUFFER_BYTES)
        self._device = device
        self.path = path
        self.size = raw.size
        self.hash = raw.hash

    def __reduce_ex__(self, protocol: object) -> tuple[object, ...]:
        """The copy opens the same bytes again, at this position and as the same device."""
        start = self.tell()
        # A range that starts past the end would be refused.
        first = min(start, max(self.size - 1, 0))
        arguments = (self._device, self.path, first, first + 1, self.hash)
        return type(self), arguments, {"position": start}

    def __setstate__(self, state: dict[str, int]) -> None:
        self.seek(state["position"])

    def read(self, size: int | None = -1, /) -> bytes:
        start = self.tell()
        left = max(self.size - start, 0)
        size = left if size is None or size < 0 else min(size, left)
        return self._or_go_back(start, super().read, size)

    def readinto(self, buffer: "WriteableBuffer", /) -> int:
        view = memoryview(buffer).cast("B")
        start, filled = self.tell(), 0
        # The inherited method may answer an error with a short count.
        while count := self._or_go_back(start, super().readinto1, view[filled:]):
            filled += count
        return filled

    def readline(self, size: int | None = -1, /) -> bytes:
        return self._or_go_back(self.tell(), super().readline, size)

    def _or_go_back(self, start: int, read: Callable[..., T], argument: object) -> T:
        try:
            return read(argument)
        except OSError:
            self.seek(start)
            raise


class _Ranges(io.RawIOBase):
    mode = "rb"

    def __init__(
        self, device: Device, path: str, start: int, end: int | None, content: str | None
    ) -> None:
        self.hash = content
        self._device = device
        self.name = path
        self._position = self._run_start = start
        self._reply: Reply | None = None
        self._owner = os.getpid()
        headers = self._ask(end).connection.headers
        self.size = int(headers.get("content-range", headers["content-length"]).rpartition("/")[2])
        if "etag" not in headers:
            self._hang_up()
            raise IsADirectoryError(errno.EISDIR, os.strerror(errno.EISDIR), path)
        self.hash = headers["etag"].strip('"')

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        origins = {os.SEEK_SET: 0, os.SEEK_CUR: self._position, os.SEEK_END: self.size}
        if whence not in origins or origins[whence] + offset < 0:
            raise ValueError(f"cannot seek to {offset} from origin {whence}")
        position = origins[whence] + offset
        if position != self._position:
            self._hang_up()
            self._position = self._run_start = position
        return position

    def readinto(self, buffer: "WriteableBuffer", /) -> int:
        view = memoryview(buffer).cast("B")
        if self._position >= self.size or not view.nbytes:
            return 0
        # A reply ends with its range, or early at a refusal. Asking again tells which. The second
        # try is for a refusal that came before the new reply's first byte had left.
        count = self._receive(view)
        for _ in range(2):
            if not count:
                self._ask(self._range_end(view.nbytes))
                count = self._receive(view)
        if not count:
            raise lost("an empty reply")
        return count

    def close(self) -> None:
        self._hang_up()
        super().close()

    def _range_end(self, wanted: int) -> int:
        """Reaches past what is wanted by at most half of what was read in a row."""
        block_end = (self._position // BLOCK_BYTES + 1) * BLOCK_BYTES
        end = self._position + wanted
        if wanted <= BUFFER_BYTES:
            # Perhaps only the buffer wants it, which is not worth another unit.
            end = min(end, block_end)
        run = self._position - self._run_start
        if run < BUFFER_BYTES:
            return end
        return max(end, block_end + run // 2 // BLOCK_BYTES * BLOCK_BYTES)

    def _ask(self, end: int | None) -> Reply:
        self._hang_up()
        span = f"{self._position}-{'' if end is None else end - 1}"
        query = f"?hash={self.hash}" if self.hash else ""
        self._reply = GATEWAYS.get(self._device, self.name, query, span)
        self._owner = os.getpid()
        return self._reply

    def _receive(self, view: memoryview) -> int:
        # After a fork, the reply's bytes are the parent's.
        if self._reply is None or self._owner != os.getpid():
            return 0
        try:
            count = self._reply.connection.readinto(view)
        except BROKEN:
            self._hang_up()
            return 0
        except BaseException:
            # An interrupted read may have taken bytes from the socket.
            self._hang_up()
            raise
        self._position += count
        return count

    def _hang_up(self) -> None:
        reply, self._reply = self._reply, None
        if reply is not None:
            reply.close()
