"""Lending part of a capability to a job."""

import errno
import os
import socket
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager

from countdown._device import Command, Device, StrPath
from countdown._errors import UnavailableError

# Each waits several seconds for a majority of the grantors.
REVOKE_ATTEMPTS = 3
# Enough to start a process, so that a block which has used up all others can still revoke.
SPARE_DESCRIPTORS = 8
# Runs its arguments once its input has ended, and again for as long as they find no majority.
# Nobody reads their output by then.
UNTIL_DECIDED = 'read -r line; while "$@" >/dev/null 2>&1; [ $? = 6 ]; do sleep 1; done'
AFTER_INPUT = ("/bin/sh", "-c", UNTIL_DECIDED, "sh")


@contextmanager
def delegate(
    cap: str,
    to: str,
    *,
    reads: int | None = None,
    passes: int | None = None,
    writes: int | None = None,
    paths: str | Iterable[str] | None = None,
    leaves: int | None = None,
    windows: int | None = None,
    pooled: bool = False,
    pin: bool = False,
    wait: bool = False,
    home: StrPath | None = None,
    binary: StrPath | None = None,
) -> Iterator[str]:
    """Delegates from ``cap`` to the device ``to``, yields the new id, and revokes it on exit.

    The options are those of ``countdown delegate``; give ``reads``, ``passes`` or ``writes``. With
    ``wait`` the exit also waits until no unit is outstanding. If the revocation cannot be
    confirmed, the exit raises :class:`UnavailableError` and names the id.
    """
    device = Device.find(home, binary)
    counts = {"reads": reads, "passes": passes, "writes": writes}
    counts |= {"leaves": leaves, "windows": windows}
    options = [f"--{name}={count}" for name, count in counts.items() if count is not None]
    if paths is not None:
        scope = [paths] if isinstance(paths, str) else list(paths)
        if not scope:
            raise ValueError("paths is empty; leave it out to delegate all that the parent covers")
        options += [f"--path={path}" for path in scope]
    if pooled:
        options.append("--pooled")
    if pin:
        options.append("--pin")
    with ExitStack() as spare, ExitStack() as watchers:
        for _ in range(SPARE_DESCRIPTORS):
            spare.callback(os.close, os.open(os.devnull, os.O_RDONLY))
        # The command leaves a lock in this socket. Once that is closed, however that comes about,
        # the next command in the home revokes the loan.
        held, given = socket.socketpair()
        spare.enter_context(held)
        with given:
            words = "delegate-loan", f"--to={to}", *options, "--", cap
            issuing = Command(device, *words, stdin=given.fileno())
        children: list[str] = []
        try:
            try:
                children = _issued(issuing)
            except BaseException:
                # After an interrupt the command goes on, and what it issues must be revoked too.
                children = _issued(issuing)
                raise
            if len(children) != 1:
                raise ValueError(f"{to!r} names {len(children)} devices; lend to one in each block")
            watchers.enter_context(_revoked_if_killed(device, children[0]))
            yield children[0]
        finally:
            spare.close()
            with ExitStack() as revoking:
                for child in children:
                    revoking.callback(_revoke, device, child, wait)


@contextmanager
def _revoked_if_killed(device: Device, cap: str) -> Iterator[None]:
    """Keeps a process that revokes ``cap`` once this one and its forks are gone."""
    with ExitStack() as stack:
        lifeline, held_open = os.pipe()
        stack.callback(os.close, held_open)
        try:
            stack.callback(Command(device, "revoke", cap, stdin=lifeline, launcher=AFTER_INPUT).end)
        finally:
            os.close(lifeline)
        yield


def _issued(issuing: Command) -> list[str]:
    return [child["id"] for child in issuing.result()]


def _revoke(device: Device, cap: str, wait: bool) -> None:
    for attempts_left in reversed(range(REVOKE_ATTEMPTS)):
        try:
            Command(device, "revoke", cap, *(["--wait"] if wait else [])).result()
            return
        except (OSError, ValueError) as error:
            if not attempts_left:
                why = getattr(error, "strerror", None) or error
                message = f"{why}; to finish, run `countdown revoke {cap}`"
                raise UnavailableError(errno.EIO, message) from error
