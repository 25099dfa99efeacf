"""The gateway processes of this interpreter: one for each capability, shared by all threads."""

import errno
import json
import os
import threading
from collections import Counter, OrderedDict
from collections.abc import Iterator
from concurrent.futures import Future, InvalidStateError, wait
from contextlib import contextmanager, suppress
from subprocess import STDOUT
from urllib.parse import SplitResult, urlsplit

from countdown._device import Device, Process
from countdown._errors import UnavailableError, refusal
from countdown._http import BROKEN, SILENCE_SECONDS, Connection
from countdown._view import Item, View

# Past this many, the idle gateway that was used least recently is stopped.
MAX_GATEWAYS = 32
MAX_IDLE_CONNECTIONS = 16
# Replies that open files have begun and are not reading. Many programs may have 1,024 descriptors.
MAX_PARKED = 256
# Those of all gateways, oldest first. Whoever takes a connection out owns it, so it needs no lock.
_PARKED: "OrderedDict[Reply, Connection]" = OrderedDict()


class Reply:
    """A gateway's answer, whose body is still to be read."""

    def __init__(self, gateway: "Gateway", connection: Connection) -> None:
        self._gateway = gateway
        self._connection: Connection | None = connection
        self.status, self.headers = connection.status, connection.headers

    def readinto(self, buffer: memoryview) -> int:
        """Some of the body. Nothing at its end, once it is closed, or in the child of a fork."""
        self._resume()
        connection = self._gateway.owned() and self._connection
        return connection.readinto(buffer) if connection else 0

    def read(self) -> bytes:
        """The whole body. Closes the reply."""
        body = rest = memoryview(bytearray(int(self.headers["content-length"])))
        try:
            while rest and self._connection:
                rest = rest[self._connection.readinto(rest) :]
        except BROKEN as error:
            raise lost(error) from error
        finally:
            self.close()
        return bytes(body)

    def park(self) -> None:
        """Until it is read again, it may be closed to make room for others."""
        if self._connection and self._connection.unread:
            connection, self._connection = self._connection, None
            _PARKED[self] = connection
            if len(_PARKED) > MAX_PARKED:
                _PARKED.popitem(last=False)[1].close()
        else:
            self.close()

    def close(self) -> None:
        """Keeps the connection if the body was read. Otherwise hangs up, which stops the cost."""
        self._resume()
        connection, self._connection = self._connection, None
        if connection and connection.unread == 0 and self._gateway.owned():
            self._gateway.keep(connection)
        elif connection:
            connection.close()

    def _resume(self) -> None:
        self._connection = self._connection or _PARKED.pop(self, None)


class Gateway:
    """One ``countdown gateway``, which ends with this process however that ends."""

    def __init__(self, device: Device, cap: str, earlier: set[Item], generation: int) -> None:
        self.generation = generation
        self._view: View | None = None
        self._owner = os.getpid()
        self._idle: list[Connection] = []
        # It has said that its capability is revoked, which a gateway takes as final.
        self.is_denied = False
        self._process: Future[Process] = Future()
        self._url: Future[SplitResult] = Future()
        # The same, with no lock to pass.
        self._known_url: SplitResult | None = None
        self._parent_thread = threading.Thread(
            target=self._run_process, args=[device, cap, earlier], daemon=True
        )

    def start(self) -> None:
        """Does not wait for the process."""
        self._parent_thread.start()

    def get(self, target: str, span: str | None, version: str | None) -> Reply:
        """Sends one request, once the process listens. Raises why it could not start."""
        url = self._known_url or self._await_url()
        connection = None
        try:
            try:
                connection = self._idle.pop()
            except IndexError:
                connection = Connection(url.hostname or "", url.port or 0)
            connection.get(url.path + target, span, version)
        except BaseException as error:
            if connection is not None:
                connection.close()
            if not isinstance(error, BROKEN):
                raise
            self.stop()
            raise lost(error) from error
        return Reply(self, connection)

    def view(self) -> View | None:
        """None unless it reads by a share's name. Raises why the process could not start."""
        if not self._known_url:
            self._await_url()
        return self._view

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
        failed = not self._known_url and self._url.done() and self._url.exception() is not None
        return self._parent_thread.is_alive() and not failed and not self.is_denied

    def stop(self) -> None:
        """Ends the process, which holds nothing but a cache."""
        # Its start may have been interrupted.
        if self._process.cancel():
            with suppress(InvalidStateError):
                self._url.set_exception(lost("it was stopped"))
            return
        if self._process.exception() is None:
            self._process.result().kill()
        self._parent_thread.join()
        with suppress(IndexError):
            while True:
                self._idle.pop().close()

    def _await_url(self) -> SplitResult:
        if not wait([self._url], SILENCE_SECONDS).done:
            self.stop()
            raise lost("it did not start")
        self._known_url = self._url.result()
        return self._known_url

    def _run_process(self, device: Device, cap: str, earlier: set[Item]) -> None:
        """Linux ends the process with the thread that started it, so this one lasts as long."""
        if not self._process.set_running_or_notify_cancel():
            return
        env = {**os.environ, "COUNTDOWN_END_WITH_PARENT": "1", "COUNTDOWN_LOG": "off"}
        # Its URL never leaves this process, which may change its user.
        words = ["gateway", "--allow-other", "--", cap]
        try:
            # It must not keep the folder busy that the interpreter is in for now.
            with device.start(*words, stderr=STDOUT, env=env, cwd="/") as process:
                self._process.set_result(process)
                line = b""
                # The loader, or a script that wraps the program, may print lines of its own.
                for line in process.stdout or []:
                    if line.startswith(b'{"url"') and not self._url.done():
                        said = json.loads(line)
                        self._view = View(said["view"], earlier) if "view" in said else None
                        self._url.set_result(urlsplit(said["url"]))
            raise refusal(line)
        except Exception as error:
            for future in (self._process, self._url):
                if not future.done():
                    future.set_exception(error)


class Gateways:
    """Starts gateways on demand, and replaces those that have ended."""

    def __init__(self) -> None:
        # All that each share's name has stood for. The child of a fork knows that too.
        self._shown: dict[tuple[Device, str], set[Item]] = {}
        self._start_afresh()
        os.register_at_fork(after_in_child=self._start_afresh)

    @contextmanager
    def using(self, device: Device, cap: str, generation: int = 0) -> Iterator[Gateway]:
        """The gateway for ``cap``, which is not stopped for another's sake during the block.

        The block must wait for nothing but that gateway, as others may wait for the block.
        """
        name = (device, cap)
        with self._freed:
            key = (device, cap, max(generation, self._generations.get(name, 0)))
            while key not in self._all and len(self._all) >= MAX_GATEWAYS:
                # The caller may itself be using the gateway that this one replaces.
                if any(it[:2] == name for it in self._users):
                    break
                if unused := next((it for it in self._all if it not in self._users), None):
                    self._all[unused].stop()
                    del self._all[unused]
                else:
                    self._freed.wait()
            # A signal handler may raise between any two steps, and no process may get lost.
            gateway = self._all.get(key)
            if gateway is None or not gateway.is_running():
                if gateway is not None:
                    gateway.stop()
                gateway = self._all[key] = Gateway(
                    device, cap, self._shown.setdefault(name, set()), key[2]
                )
                gateway.start()
            self._all.move_to_end(key)
            self._users[key] += 1
        try:
            yield gateway
        finally:
            with self._freed:
                self._users[key] -= 1
                if self._users[key] <= 0:
                    del self._users[key]
                    if key[2] < self._generations.get(name, 0) and key in self._all:
                        self._all[key].stop()
                        del self._all[key]
                    self._freed.notify_all()

    def replace(self, device: Device, cap: str, old: Gateway) -> None:
        """Looks a share's name up again, in a new gateway. If that cannot start, ``old`` stays."""
        with self.using(device, cap, old.generation + 1) as new:
            new.view()
            with self._freed:
                latest = self._generations.get((device, cap), 0)
                self._generations[device, cap] = max(latest, new.generation)

    def stop(self, device: Device) -> None:
        """Stops all of one device's gateways, and forgets what they have shown."""
        with self._freed:
            self._shown = {name: it for name, it in self._shown.items() if name[0] != device}
            stopping = [self._all.pop(key) for key in list(self._all) if key[0] == device]
            self._freed.notify_all()
        for gateway in stopping:
            gateway.stop()

    def _start_afresh(self) -> None:
        self._freed = threading.Condition()
        # The one that was used least recently comes first.
        self._all: OrderedDict[tuple[Device, str, int], Gateway] = OrderedDict()
        self._users: Counter[tuple[Device, str, int]] = Counter()
        # How often each share's name was looked up again.
        self._generations: dict[tuple[Device, str], int] = {}


def lost(cause: object) -> UnavailableError:
    """The exception for a gateway that broke off without a refusal."""
    return UnavailableError(errno.EIO, f"the local gateway broke off ({cause}); try again")


GATEWAYS = Gateways()
