"""Every request to a gateway. Those of one call stay in one version."""

import errno
import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from typing import Any
from urllib.parse import quote

from countdown import _deaf_callers
from countdown._device import Device
from countdown._errors import DeniedError, ExhaustedError, ReplacedError, UnavailableError, refusal
from countdown._gateway import GATEWAYS, Gateway, Reply

PAST_THE_END = 416


class Requests:
    """A device's requests. Each gets the newest version of its share.

    A path in ``hashes`` is read only by that hash.
    """

    def __init__(self, device: Device, hashes: dict[str, str] | None = None) -> None:
        self.device, self.hashes = device, hashes or {}

    @contextmanager
    def gateway(self, path: str) -> Iterator[Gateway]:
        """Keeps the gateway of ``CAP/path`` for a block that waits for nothing else."""
        cap = path.partition("/")[0]
        if not cap:
            raise ValueError("a path starts with a capability's id: countdown://CAP/path")
        with _deaf_callers.heard(path), GATEWAYS.using(self.device, cap) as gateway:
            yield gateway

    def get(
        self, path: str, query: str = "", span: str | None = None, kept: Gateway | None = None
    ) -> Reply:
        """Asks for ``CAP/path``, and raises a refusal. The caller may have ``kept`` its gateway.

        A span past the end is not one. Its reply is closed, since that body is not the file's.
        """
        if not query and path in self.hashes:
            query = f"?hash={self.hashes[path]}"
        with nullcontext(kept) if kept else self.gateway(path) as gateway:
            try:
                return self._whole_answer(gateway, path, query, span)
            except (DeniedError, UnavailableError):
                if not gateway.is_denied:
                    raise
        # A team may have admitted this device again, and a share's name may have other
        # capabilities. If not, the next gateway does not start.
        with self.gateway(path) as gateway:
            return self._whole_answer(gateway, path, query, span)

    def describe(self, path: str, query: str) -> Any:
        """The answer to ``?stat`` or ``?list``."""
        with self.gateway(path):
            return json.loads(self.get(path, query).read())

    def follows(self, path: str) -> bool:
        """Whether the capability of ``path`` may follow its share."""
        return True

    def _whole_answer(self, gateway: Gateway, path: str, query: str, span: str | None) -> Reply:
        """A gateway keeps the capabilities that a share's name stood for at its start.

        What they lack is not absent if a later capability has it, or if an earlier one had.
        """
        cap, _, inside = path.partition("/")
        if query != "?list" or not _lacks_a_later_grant(gateway, inside):
            try:
                if query == "?list":
                    _require_nothing_lost(gateway, path)
                return self._answer(gateway, cap, quote(inside) + query, span)
            except FileNotFoundError:
                if not _lacks_a_later_grant(gateway, inside):
                    _require_nothing_lost(gateway, path)
                    raise
            except ExhaustedError:
                if not _lacks_a_later_grant(gateway, inside, for_units=True):
                    raise
        GATEWAYS.replace(self.device, cap, gateway)
        with self.gateway(path) as successor:
            return self._whole_answer(successor, path, query, span)

    def _answer(self, gateway: Gateway, cap: str, target: str, span: str | None) -> Reply:
        reply = self._send(gateway, cap, target, span)
        if reply.status == PAST_THE_END:
            reply.read()
        elif reply.status not in (200, 206):
            error = refusal(reply.read())
            if isinstance(error, DeniedError):
                gateway.is_denied = True
                gateway.stop()
            raise error
        return reply

    def _send(self, gateway: Gateway, cap: str, target: str, span: str | None) -> Reply:
        return gateway.get(target, span, None)


class OneVersion(Requests):
    """Requests that stay in the version which the first under each capability was answered from."""

    def __init__(self, device: Device, hashes: dict[str, str] | None = None) -> None:
        super().__init__(device, hashes)
        self._versions: dict[str, str | None] = {}
        # The pinned version that each share's name has stood for, if any.
        self._pinned: dict[str, str | None] = {}
        self._choosing = threading.Lock()

    def __reduce__(self) -> tuple[object, ...]:
        state = {"_versions": self._versions, "_pinned": self._pinned}
        return type(self), (self.device, self.hashes), state

    def follows(self, path: str) -> bool:
        return self._versions.get(path.partition("/")[0], "") is not None

    def _send(self, gateway: Gateway, cap: str, target: str, span: str | None) -> Reply:
        view = gateway.view()
        if view and self._pinned.setdefault(cap, view.pinned) != view.pinned:
            raise ReplacedError(errno.EIO, f"`{cap}` now stands for another version; start again")
        if cap not in self._versions:
            with self._choosing:
                if cap not in self._versions:
                    reply = gateway.get(target, span, None)
                    version = reply.headers.get("countdown-version")
                    # A pinned capability names none, and neither may a refusal.
                    if version or reply.status in (200, 206, PAST_THE_END):
                        self._versions[cap] = version
                    return reply
        return gateway.get(target, span, self._versions[cap])


def _lacks_a_later_grant(gateway: Gateway, inside: str, for_units: bool = False) -> bool:
    view = gateway.view()
    if view is None or (not for_units and view.has_all_of(inside)):
        return False
    query = "?later-units" if for_units else "?later-paths"
    return gateway.get(quote(inside) + query, None, None).read() == b"true"


def _require_nothing_lost(gateway: Gateway, path: str) -> None:
    view = gateway.view()
    if view and view.has_lost_some_of(path.partition("/")[2]):
        why = "a capability for this path has ended; `close()` the filesystem to go on without it"
        raise DeniedError(errno.EACCES, why, path)
