"""Tells a close by a destructor of Arrow's from one that the program called."""

import ctypes
import sys

# Arrow's streams call `arrow::io::internal::CloseFromDestructor` if they are dropped while open.
_DESTRUCTOR = b"CloseFromDestructor"
_FRAMES = 256


def is_in_arrows_destructor() -> bool:
    """Python's frames are the same for both, so this reads the thread's stack of compiled code."""
    if (arrow := sys.modules.get("pyarrow.lib")) is None:
        return False
    libc = ctypes.CDLL(None)
    found = _backtrace(libc) if hasattr(libc, "backtrace") else _unwind(ctypes.CDLL(arrow.__file__))
    return any(_DESTRUCTOR in _function_at(libc, it) for it in found)


def _backtrace(libc: ctypes.CDLL) -> list[int | None]:
    addresses = (ctypes.c_void_p * _FRAMES)()
    return addresses[: libc.backtrace(addresses, _FRAMES)]


def _unwind(arrow: ctypes.CDLL) -> list[int | None]:
    """musl has no ``backtrace``, but Arrow links the unwinder of C++.

    It is the second choice, as a callback in Python could swallow the exception of a Ctrl-C.
    """
    if not hasattr(arrow, "_Unwind_Backtrace"):
        return []
    found: list[int | None] = []
    arrow._Unwind_GetIP.restype = ctypes.c_void_p

    def goes_no_further(frame: int, _: None) -> bool:
        found.append(arrow._Unwind_GetIP(ctypes.c_void_p(frame)))
        return len(found) == _FRAMES

    callback = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_void_p)
    arrow._Unwind_Backtrace(callback(goes_no_further), None)
    return found


def _function_at(libc: ctypes.CDLL, address: int | None) -> bytes:
    # A `Dl_info` has four pointers, and the third is the function's name.
    info = (ctypes.c_char_p * 4)()
    libc.dladdr(ctypes.c_void_p(address), info)
    return info[2] or b""
