"""Has the kernel report every name that is made in some folders, however briefly it exists."""

import ctypes
import os
import struct
from collections.abc import Iterable
from pathlib import Path

LIBC = ctypes.CDLL(None, use_errno=True)
IN_CREATE, IN_Q_OVERFLOW = 0x100, 0x4000
EVENT = struct.Struct("iIII")


class NewNames:
    """Those made from now on. A folder that does not exist yet is left out."""

    def __init__(self, folders: Iterable[Path]) -> None:
        self.events = LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)
        if self.events < 0:
            raise OSError(ctypes.get_errno(), "cannot watch a folder")
        for folder in filter(Path.is_dir, folders):
            if LIBC.inotify_add_watch(self.events, bytes(folder), IN_CREATE) < 0:
                raise OSError(ctypes.get_errno(), f"cannot watch {folder}")

    def take(self) -> list[str]:
        """Those since the last call."""
        names = []
        while True:
            try:
                events = os.read(self.events, 1 << 20)
            except BlockingIOError:
                return names
            at = 0
            while at < len(events):
                _, mask, _, length = EVENT.unpack_from(events, at)
                if mask & IN_Q_OVERFLOW:
                    raise OverflowError("the kernel has dropped some names")
                at += EVENT.size + length
                names.append(os.fsdecode(events[at - length : at].rstrip(b"\0")))

    def close(self) -> None:
        os.close(self.events)
