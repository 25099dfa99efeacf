"""A transaction holds back the files that its own thread writes as its device, and no others.

fsspec's belongs to a filesystem object. Other threads and forked workers then share it unawares,
and a write with a keyword escapes it, as that makes another object.
"""

import os
import threading

from countdown._device import Device
from countdown._written_file import WritingFile


class Transaction:
    """Delivers none of its files if one is still open. One inside another ends with the outer."""

    def __init__(self) -> None:
        self.files: list[WritingFile] = []
        # For each start that has had no end, how many files there were then.
        self._starts: list[int] = []

    @staticmethod
    def of(device: Device) -> "Transaction":
        """This thread's, which may not have started."""
        return _THREAD.transactions.setdefault((os.getpid(), device), Transaction())

    @property
    def has_started(self) -> bool:
        return bool(self._starts)

    def __enter__(self) -> "Transaction":
        self.start()
        return self

    def __exit__(self, error_type: object, *_: object) -> None:
        self.complete(commit=error_type is None)

    def start(self) -> None:
        self._starts.append(len(self.files))

    def complete(self, commit: bool = True) -> None:
        first = self._starts.pop() if self._starts else 0
        if commit and self.has_started:
            return
        self.files, files = self.files[:first], self.files[first:]
        try:
            if commit:
                for file in files:
                    file.require_closed()
                for file in files:
                    file.commit()
        finally:
            for file in files:
                file.discard()


class _Thread(threading.local):
    def __init__(self) -> None:
        # A forked worker inherits these, so the key has the process too.
        self.transactions: dict[tuple[int, Device], Transaction] = {}


_THREAD = _Thread()
