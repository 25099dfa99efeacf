"""The gateway processes of this interpreter: one for each capability, shared by all threads."""

import errno
import json
import os
import subprocess
import threading
from collections import OrderedDict, deque
from concurrent.futures import Future
from contextlib import suppress
from typing import Any
from urllib.parse import quote, urlsplit

from countdown._device import Device
from countdown._errors import UnavailableError, cannot_run, refusal
from countdown._http import BROKEN, Connection

# Past this many, the gateway that was used least recently is stopped. It restarts on demand.
MAX_GATEWAYS = 32
MAX_IDLE_CONNECTIONS = 16


class Reply:
    """A gateway's answer, whose body is still to be read from ``connection``."""

    def __init__(self, gateway: "Gateway", connection: Connection) -> None:
        self._gateway = gateway
        self.connection = connection

    def read(self) -> bytes:
        """The whole body. Closes the reply."""
        body = rest = memoryview(bytearray(self.connection.unread))
        try:
            while rest:
                rest = rest[self.connection.readinto(rest) :]
        except BROKEN as error:
            raise lost(error) from error
        finally:
            self.close()
        return bytes(body)

    def close(self) -> None:
        """Keeps the connection if the body was read. Otherwise hangs up, which stops the cost."""
        if self.connection.unread == 0 and self._gateway.owned():
            self._gateway.keep(self.connection)
        else:
            self.connection.close()


class Gateway:
    """One ``countdown gateway``, which ends with this process however that ends."""

    def __init__(self, device: Device, cap: str) -> None:
        self._owner = os.getpid()
        self._idle: list[Connection] = []
        self._started: Future[tuple[subprocess.Popen[bytes], str, int, str]] = Future()
        command = device.command("gateway", "--", cap)
        self._parent_thread = threading.Thread(
            target=self._run_process, args=[command], daemon=True
        )
        self._parent_thread.start()

    def get(self, target: str, span: str | None) -> Reply:
        """Sends one request, once the process listens. Raises why it could not start."""
        _, host, port, prefix = self._started.result()
        connection = None
        try:
            with suppress(IndexError):
                connection = self._idle.pop()
            connection = connection or Connection(host, port)
            connection.get(prefix + target, span)
        except BaseException as error:
            if connection is not None:
                connection.close()
            if not isinstance(error, BROKEN):
                raise
            self.stop()
            raise lost(error) from error
        return Reply(self, connection)

    def keep(self, connection: Connection) -> None:
        """Takes back a connection that has no reply pending."""
        if len(self._idle) < MAX_IDLE_CONNECTIONS:
            self._idle.append(connection)
        else:
            connection.close()

    def owned(self) -> bool:
        """False in the child of a fork, which must leave the sockets to its parent."""
        return os.getpid() == self._owner

    def is_running(self) -> bool:
        """Whether it is starting or serving."""
        failed = self._started.done() and self._started.exception() is not None
        return self._parent_thread.is_alive() and not failed

    def stop(self) -> None:
        """Ends the process, which holds nothing but a cache."""
        if self._started.exception() is None:
            self._started.result()[0].kill()
        self._parent_thread.join()
        with suppress(IndexError):
            while True:
                self._idle.pop().close()

    def _run_process(self, command: list[str]) -> None:
        """Linux ends the process with the thread that started it, so this one lasts as long."""
        try:
            with _spawn(command) as process:
                assert process.stdout is not None
                first = process.stdout.readline()
                if not first.startswith(b'{"url"'):
                    raise refusal(first + process.stdout.read())
                url = urlsplit(json.loads(first)["url"])
                self._started.set_result((process, url.hostname, url.port, url.path))
                deque(process.stdout, maxlen=0)
        except Exception as error:
            self._started.set_exception(error)


class Gateways:
    """Starts gateways on demand, and replaces those that have ended."""

    def __init__(self) -> None:
        self._start_afresh()
        os.register_at_fork(after_in_child=self._start_afresh)

    def get(self, device: Device, path: str, query: str = "", span: str | None = None) -> Reply:
        """Asks for ``CAP/path``, and raises a refusal. A span past the end is not one."""
        cap, _, inside = path.partition("/")
        if not cap:
            raise ValueError("a path starts with a capability's id: countdown://CAP/path")
        reply = self._running_for(device, cap).get(quote(inside) + query, span)
        if reply.connection.status not in (200, 206, 416):
            raise refusal(reply.read())
        return reply

    def describe(self, device: Device, path: str, query: str) -> Any:
        """The answer to ``?stat`` or ``?list``."""
        return json.loads(self.get(device, path, query).read())

    def stop(self, device: Device) -> None:
        """Stops all of one device's gateways."""
        with self._lock:
            stopping = [self._all.pop(key) for key in list(self._all) if key[0] == device]
        for gateway in stopping:
            gateway.stop()

    def _running_for(self, device: Device, cap: str) -> Gateway:
        with self._lock:
            gateway = self._all.pop((device, cap), None)
            if gateway is None or not gateway.is_running():
                gateway = Gateway(device, cap)
            self._all[device, cap] = gateway
            oldest = self._all.popitem(last=False)[1] if len(self._all) > MAX_GATEWAYS else None
        if oldest is not None:
            oldest.stop()
        return gateway

    def _start_afresh(self) -> None:
        self._lock = threading.Lock()
        self._all: OrderedDict[tuple[Device, str], Gateway] = OrderedDict()


def _spawn(command: list[str]) -> "subprocess.Popen[bytes]":
    try:
        return subprocess.Popen(
            command,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            # A buffer has a lock, which a fork would copy while another thread holds it.
            bufsize=0,
            env={**os.environ, "COUNTDOWN_END_WITH_PARENT": "1", "COUNTDOWN_LOG": "off"},
            # It must not keep the folder busy that the interpreter is in for now.
            cwd="/",
            # Ctrl-C at a prompt is not meant for it.
            start_new_session=True,
        )
    except OSError as error:
        raise cannot_run(error) from error


def lost(cause: object) -> UnavailableError:
    """The exception for a gateway that broke off without a refusal."""
    return UnavailableError(errno.EIO, f"the local gateway broke off ({cause}); try again")


GATEWAYS = Gateways()
