"""A slow link in front of one server."""

import contextlib
import socket
import threading
import time


class ThinLink:
    """Callers from `slow_ip` get the bytes of `target` at `rate` a second, once that is set."""

    def __init__(self, target: tuple[str, int], slow_ip: str) -> None:
        self.target, self.slow_ip, self.sent, self.chunk = target, slow_ip, 0, 4096
        self.rate: float | None = None
        self.server = socket.create_server((target[0], 0))
        self.address = "{}:{}".format(*self.server.getsockname())
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, (ip, _) = self.server.accept()
            with contextlib.suppress(OSError):
                far = socket.create_connection(self.target)
                for way in (near, far, False), (far, near, ip == self.slow_ip):
                    threading.Thread(target=self.pump, args=way, daemon=True).start()

    def pump(self, source: socket.socket, sink: socket.socket, is_slow: bool) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(self.chunk if is_slow else 4096):
                if is_slow and self.rate:
                    time.sleep(len(data) / self.rate)
                self.sent += len(data)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
