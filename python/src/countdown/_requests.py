"""Every request to a gateway. Those of one call stay in one version."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from typing import Any
from urllib.parse import quote

from countdown import _deaf_callers
from countdown._device import Device
from countdown._errors import DeniedError, UnavailableError, refusal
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
        cap, _, inside = path.partition("/")
        if not query and path in self.hashes:
            query = f"?hash={self.hashes[path]}"
        target = quote(inside) + query
        with nullcontext(kept) if kept else self.gateway(path) as gateway:
            try:
                return self._answer(gateway, cap, target, span)
            except (DeniedError, UnavailableError):
                if not gateway.is_denied:
                    raise
        # A team may have admitted this device again. If not, the next gateway does not start.
        with self.gateway(path) as gateway:
            return self._answer(gateway, cap, target, span)

    def describe(self, path: str, query: str) -> Any:
        """The answer to ``?stat`` or ``?list``."""
        with self.gateway(path):
            return json.loads(self.get(path, query).read())

    def follows(self, path: str) -> bool:
        """Whether the capability of ``path`` may follow its share."""
        return True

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
        self._choosing = threading.Lock()

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.device, self.hashes), {"_versions": self._versions}

    def follows(self, path: str) -> bool:
        return self._versions.get(path.partition("/")[0], "") is not None

    def _send(self, gateway: Gateway, cap: str, target: str, span: str | None) -> Reply:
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
