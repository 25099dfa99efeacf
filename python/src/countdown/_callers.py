"""Libraries that would turn a true answer into wrong data. They are known by their calls.

Neither takes an option from a filesystem, and what suits them would break this package's own
promises: that a refusal is an ``OSError``, and that a listing shows a link as one.
"""

import inspect

ABSENCE = (FileNotFoundError, IsADirectoryError)


def hides_os_errors() -> bool:
    """zarr 2 takes any for a missing key or an empty folder, and fills in zeros."""
    return _is_called_by("zarr.storage", "__getitem__", "listdir")


def drops_links() -> bool:
    """pyarrow leaves out of a dataset whatever is listed as neither a file nor a folder."""
    return _is_called_by("pyarrow.fs", "get_file_info_selector")


def _is_called_by(module: str, *functions: str) -> bool:
    frame = inspect.currentframe()
    while frame and not (
        frame.f_code.co_name in functions and frame.f_globals.get("__name__") == module
    ):
        frame = frame.f_back
    return frame is not None
