"""A seekable file, read through ranges. The gateway reads ahead of them."""

import errno
import io
import os
from typing import TYPE_CHECKING

from countdown._gateway import Gateway, Reply, lost
from countdown._guard import Guard
from countdown._http import BROKEN
from countdown._requests import Requests

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

# What one unit pays for, and so the cheapest place to end a range.
BLOCK_BYTES = 1 << 20
BUFFER_BYTES = 64 << 10
# The gateway fetches no less.
PAGE_BYTES = 4 << 10


class GuardedReader(io.BufferedReader):
    """A file of ``size`` bytes whose reads and seeks pass a :class:`Guard`."""

    def __init__(self, raw: io.RawIOBase, size: int, is_wrapped: bool = False) -> None:
        super().__init__(raw, BUFFER_BYTES)
        self.size, self._guard = size, Guard(is_wrapped)

    def read(self, size: int | None = -1, /) -> bytes:
        return self._guard.repeatable(self, self._read, size)

    def readinto(self, buffer: "WriteableBuffer", /) -> int:
        return self._guard.repeatable(self, self._fill, memoryview(buffer).cast("B"))

    def readline(self, size: int | None = -1, /) -> bytes:
        return self._guard.repeatable(self, super().readline, size)

    def readlines(self, hint: int = -1, /) -> list[bytes]:
        return self._guard.repeatable(self, super().readlines, hint)

    def readinto1(self, buffer: "WriteableBuffer", /) -> int:
        return self._guard.repeatable(self, super().readinto1, buffer)

    def read1(self, size: int = -1, /) -> bytes:
        return self._guard.gathered(self, super().read1, size)

    def seek(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        return self._guard.seek(self, offset, whence)

    def move(self, offset: int, whence: int = os.SEEK_SET, /) -> int:
        return super().seek(offset, whence)

    def _read(self, size: int | None) -> bytes:
        left = max(self.size - (start := self.tell()), 0)
        size = left if size is None or size < 0 else min(size, left)
        self._expect(start + size)
        return super().read(size)

    def _expect(self, end: int) -> None:
        """Is told where the program's read ends, which the buffer hides from the raw file."""

    def _fill(self, view: memoryview) -> int:
        filled = 0
        self._expect(self.tell() + len(view))
        # The inherited `readinto` may answer an error with a short count.
        while count := super().readinto1(view[filled:]):
            filled += count
        return filled


class CountdownFile(GuardedReader):
    """A file of ``size`` bytes at ``path``. A read is short only at its end.

    A read that raises leaves the position where it was, so it can be repeated after a top-up.
    All its bytes are those of one ``hash``, whatever is published while it is open.
    """

    def __init__(
        self,
        requests: Requests,
        path: str,
        start: int = 0,
        end: int | None = BLOCK_BYTES,
        content: str | None = None,
        is_wrapped: bool = False,
        size: int | None = None,
    ):
        """Opens at ``start`` and asks for the bytes up to ``end``, which also tell the size.

        With ``content``, it opens only the file that has this hash. With its ``size`` too, it asks
        for nothing until it is read. For ``is_wrapped``, see :class:`Guard`.
        """
        raw = self._ranges = _Ranges(requests, path, start, end, content, size)
        super().__init__(raw, raw.size, is_wrapped)
        self._device = requests.device
        self.path = path
        self.hash = raw.hash

    def _expect(self, end: int) -> None:
        self._ranges.wanted_end = end

    def __reduce_ex__(self, protocol: object) -> tuple[object, ...]:
        """The copy reads the same bytes, from this position and as the same device.

        Loading it is never refused, as a pool's worker would take that for a closed pipe.
        """
        requests = Requests(self._device)
        return type(self), (requests, self.path, self.tell(), None, self.hash, False, self.size)


class _Ranges(io.RawIOBase):
    mode = "rb"
    wanted_end = 0

    def __init__(
        self,
        requests: Requests,
        path: str,
        start: int,
        end: int | None,
        content: str | None,
        size: int | None,
    ) -> None:
        self.hash = content
        self._requests = requests
        self.name = path
        self._position = self._run_start = start
        self._reply: Reply | None = None
        if size is not None:
            self.size = size
            return
        reply = self._ask(end)
        reply.park()
        headers = reply.headers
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
        # A reply ends with its range, or early at a refusal or for want of room. Asking again tells
        # which. The second try is for a refusal before the new reply's first byte had left.
        if count := self._receive(view):
            return count
        with self._requests.gateway(self.name) as gateway:
            for kept in gateway, None:
                self._ask(self._range_end(view.nbytes), kept)
                if count := self._receive(view):
                    return count
        raise lost("an empty reply")

    def close(self) -> None:
        self._hang_up()
        super().close()

    def _range_end(self, wanted: int) -> int:
        """After a seek, only what is wanted. A sequential reader asks for the rest of its block."""
        if self._position == self._run_start < self.wanted_end:
            return -(-self.wanted_end // PAGE_BYTES) * PAGE_BYTES
        block_end = (self._position // BLOCK_BYTES + 1) * BLOCK_BYTES
        end = self._position + wanted
        if wanted <= BUFFER_BYTES:
            # Perhaps only the buffer wants it, which is not worth another unit.
            end = min(end, block_end)
        is_sequential = self._position - self._run_start >= BUFFER_BYTES
        return max(end, block_end) if is_sequential else end

    def _ask(self, end: int | None, kept: Gateway | None = None) -> Reply:
        self._hang_up()
        span = f"{self._position}-{'' if end is None else end - 1}"
        query = f"?hash={self.hash}" if self.hash else ""
        self._reply = self._requests.get(self.name, query, span, kept)
        return self._reply

    def _receive(self, view: memoryview) -> int:
        if self._reply is None:
            return 0
        try:
            count = self._reply.readinto(view)
        except BROKEN:
            self._hang_up()
            return 0
        except BaseException:
            # An interrupted read may have taken bytes from the socket.
            self._hang_up()
            raise
        self._position += count
        self._reply.park()
        return count

    def _hang_up(self) -> None:
        reply, self._reply = self._reply, None
        if reply is not None:
            reply.close()
