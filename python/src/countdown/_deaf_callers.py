"""zarr 2 takes any ``OSError`` for a missing key or an empty folder, and fills in zeros.

It makes the same calls as any program, and takes no option from a filesystem. Refusals are
``OSError`` for everyone else, so only the stack can tell.
"""

import inspect
from collections.abc import Iterator
from contextlib import contextmanager

from countdown._errors import ABSENCE


@contextmanager
def heard(path: str) -> Iterator[None]:
    """Gives zarr 2 any failure to read ``path``, other than its absence, as a ``RuntimeError``."""
    try:
        yield
    except OSError as error:
        if not isinstance(error, ABSENCE) and _is_caller():
            raise RuntimeError(f"cannot read {path!r}: {error}") from error
        raise


def _is_caller() -> bool:
    frame = inspect.currentframe()
    while frame and not (
        frame.f_code.co_name in ("__getitem__", "getitems", "listdir")
        and frame.f_globals.get("__name__") == "zarr.storage"
    ):
        frame = frame.f_back
    return frame is not None
