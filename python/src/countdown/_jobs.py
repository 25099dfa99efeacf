"""Lending part of a capability to a job."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from countdown._device import Device, StrPath
from countdown._errors import UnavailableError

# Each waits several seconds for a majority of the grantors.
REVOKE_ATTEMPTS = 3


@contextmanager
def delegate(
    cap: str,
    to: str,
    *,
    reads: int | None = None,
    passes: int | None = None,
    paths: str | Iterable[str] | None = None,
    leaves: int | None = None,
    pooled: bool = False,
    pin: bool = False,
    wait: bool = False,
    home: StrPath | None = None,
    binary: StrPath | None = None,
) -> Iterator[str]:
    """Delegates from ``cap`` to the device ``to``, yields the new id, and revokes it on exit.

    The options are those of ``countdown delegate``; give ``reads`` or ``passes``. With ``wait``
    the exit also waits until no unit is outstanding. If the revocation cannot be confirmed, the
    exit raises :class:`UnavailableError` and names the id.
    """
    device = Device.find(home, binary)
    counts = {"reads": reads, "passes": passes, "leaves": leaves}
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
    child: str = device.run("delegate", f"--to={to}", *options, "--", cap)[0]["id"]
    try:
        yield child
    finally:
        _revoke(device, child, wait)


def _revoke(device: Device, cap: str, wait: bool) -> None:
    for attempts_left in reversed(range(REVOKE_ATTEMPTS)):
        try:
            device.run("revoke", cap, *(["--wait"] if wait else []))
            return
        except UnavailableError as error:
            if not attempts_left:
                message = f"{error.strerror}; to finish, run `countdown revoke {cap}`"
                raise UnavailableError(error.errno, message) from None
