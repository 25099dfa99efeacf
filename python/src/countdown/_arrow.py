"""Tells a close by a destructor of Arrow's from one that the program called."""

import ctypes
import sys

# Arrow's streams call `arrow::io::internal::CloseFromDestructor` if they are dropped while open.
_DESTRUCTOR = b"CloseFromDestructor"
_FRAMES = 256


def is_in_arrows_destructor() -> bool:
    """Python's frames are the same for both, so this reads the thread's stack of compiled code."""
    if "pyarrow" not in sys.modules:
        return False
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "backtrace"):
        return False
    addresses = (ctypes.c_void_p * _FRAMES)()
    found = addresses[: libc.backtrace(addresses, _FRAMES)]
    return any(_DESTRUCTOR in _function_at(libc, it) for it in found)


def _function_at(libc: ctypes.CDLL, address: int | None) -> bytes:
    # A `Dl_info` has four pointers, and the third is the function's name.
    info = (ctypes.c_char_p * 4)()
    libc.dladdr(ctypes.c_void_p(address), info)
    return info[2] or b""
