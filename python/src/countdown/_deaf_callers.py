"""Some libraries take any ``OSError`` for absence, or for the end of a file.

They make the same calls as any program, and take no option from a filesystem. Refusals are
``OSError`` for everyone else, so only the stack can tell.
"""

import inspect
from collections.abc import Iterator
from contextlib import contextmanager

from countdown._errors import ABSENCE

# By module. zarr 2 would fill in zeros, and Pillow would end a TIFF at the page before.
_FUNCTIONS: dict[str | None, tuple[str, ...]] = {
    "zarr.storage": ("__getitem__", "getitems", "listdir"),
    "PIL.TiffImagePlugin": ("load",),
    # `generic` runs this in the call that first imports this package.
    "fsspec.asyn": ("_isdir",),
}


@contextmanager
def heard(path: str) -> Iterator[None]:
    """Gives them any failure to read ``path``, other than its absence, as a ``RuntimeError``."""
    try:
        yield
    except OSError as error:
        if not isinstance(error, ABSENCE) and _is_caller():
            raise RuntimeError(f"cannot read {path!r}: {error}") from error
        raise


def _is_caller() -> bool:
    frame = inspect.currentframe()
    while frame and frame.f_code.co_name not in _FUNCTIONS.get(frame.f_globals.get("__name__"), ()):
        frame = frame.f_back
    return frame is not None
