"""The little HTTP that the local gateway needs: GET, and replies that state their length.

``http.client`` parses headers as e-mail, which takes longer than the gateway takes to answer.
"""

import re
import socket
import struct
from collections.abc import Callable
from contextlib import closing
from typing import Any, TypeVar

# The gateway gives up on silent peers within 10 s. This is for one that is itself stopped.
SILENCE_SECONDS = 120
# The headers and most short bodies, as each system call hands the interpreter to another thread.
FIRST_BYTES = 96 << 10
# Any other OSError, such as having no descriptor left, is a fault of this machine.
BROKEN = ConnectionError

_HEADER = re.compile(r"([^:]+): ([^\r]*)(?:\r\n)?")

T = TypeVar("T")


class SilenceError(ConnectionAbortedError):
    """A connection has timed out."""


def _patiently(call: Callable[..., T], *arguments: Any) -> T:
    """Silence breaks the connection. A signal handler's ``TimeoutError`` has a frame of its own."""
    try:
        return call(*arguments)
    except (TimeoutError, BlockingIOError) as error:
        if error.__traceback__ and error.__traceback__.tb_next:
            raise
        raise SilenceError("timed out") from error


class Connection:
    """One connection, and the latest reply on it. Header names are in lower case."""

    def __init__(self, host: str, port: int) -> None:
        self._socket = socket.socket()
        # The other half is for `_require_life`.
        self._socket.settimeout(SILENCE_SECONDS / 2)
        try:
            _patiently(self._socket.connect, (host, port))
            # The kernel keeps the time from here on, as Python would poll before each call.
            self._socket.settimeout(None)
            limit = struct.pack("ll", *divmod(int(SILENCE_SECONDS / 2 * 1e6), 10**6))
            for option in socket.SO_RCVTIMEO, socket.SO_SNDTIMEO:
                self._socket.setsockopt(socket.SOL_SOCKET, option, limit)
        except BaseException:
            self._socket.close()
            raise
        self._host, self._port = host, port
        # The start of the body, which arrived with the headers.
        self._early = memoryview(b"")
        self.status = 0
        self.headers: dict[str, str] = {}
        self.unread = 0

    def get(self, target: str, span: str | None, version: str | None) -> None:
        """Asks for ``target``, which must be quoted, and waits for the headers."""
        # A file's first range may come from any version. Its others name a hash in the target.
        ranged = f"Range: bytes={span}\r\nIf-Match: *\r\n" if span else ""
        fixed = f"Countdown-Version: {version}\r\n" if version else ""
        headers = f"Host: {self._host}\r\nCountdown-Resumes: by-hash\r\n{ranged}{fixed}"
        request = f"GET {target} HTTP/1.1\r\n{headers}\r\n"
        _patiently(self._socket.sendall, request.encode("ascii"))
        received = b""
        while (end := received.find(b"\r\n\r\n")) < 0:
            if not (more := self._receive(self._socket.recv, FIRST_BYTES)):
                raise ConnectionResetError("no reply")
            received += more
        status, _, lines = received[:end].decode("latin-1").lower().partition("\r\n")
        self.status = int(status.split()[1])
        self.headers = dict(_HEADER.findall(lines))
        self.unread = int(self.headers["content-length"])
        self._early = memoryview(received)[end + 4 :]

    def readinto(self, buffer: memoryview) -> int:
        """Reads some of the body, or nothing at its end. A body that is cut short raises."""
        count = min(len(buffer), self.unread)
        if self._early:
            count = min(count, len(self._early))
            buffer[:count], self._early = self._early[:count], self._early[count:]
        elif count and not (count := self._receive(self._socket.recv_into, buffer, count)):
            raise ConnectionResetError("a reply was cut short")
        self.unread -= count
        return count

    def close(self) -> None:
        self._socket.close()

    def _receive(self, call: Callable[..., T], *arguments: Any) -> T:
        """Waits while the gateway lives, since that ends any read that makes no progress."""
        while True:
            try:
                return _patiently(call, *arguments)
            except SilenceError:
                self._require_life()

    def _require_life(self) -> None:
        """Asks for no capability's URL, which the gateway refuses without waiting for anything."""
        with closing(Connection(self._host, self._port)) as probe:
            _patiently(probe._socket.sendall, b"GET / HTTP/1.0\r\n\r\n")
            _patiently(probe._socket.recv, 1)
