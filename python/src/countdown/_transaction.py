"""A transaction holds back the files that its own code writes as its device, and no others.

That is the thread or coroutine that started it, and the coroutines started inside it. fsspec's
belongs to a filesystem object. Other threads, coroutines and forked workers then share it unawares,
and a write with a keyword escapes it, as that makes another object.
"""

import os
import threading
import warnings
from contextvars import ContextVar

from countdown._closing import is_exit_with_zero
from countdown._device import Device
from countdown._written_file import WritingFile


class _Batch:
    """The files that one start of a transaction holds back."""

    def __init__(self, device: Device) -> None:
        self.device, self.pid, self.thread = device, os.getpid(), threading.current_thread()
        self.files: list[WritingFile] = []
        # A `with` block is sure to end it. Any other start may be abandoned.
        self.has_block = False
        self.has_ended = False

    def __del__(self) -> None:
        if self.files and self.pid == os.getpid():
            for file in self.files:
                file.discard()
            warnings.warn("a transaction never ended, so it was not delivered", stacklevel=1)


# Outermost first. Forked workers and some threads inherit these, so each names its owner.
_BATCHES: ContextVar[tuple[_Batch, ...]] = ContextVar("batches", default=())


class Transaction:
    """Delivers none of its files if one is still open. A block inside another ends with that."""

    def __init__(self, device: Device) -> None:
        self._device = device
        self._blocks: list[_Batch] = []
        self._was_started = False

    @property
    def has_started(self) -> bool:
        return self._innermost() is not None

    @property
    def files(self) -> list[WritingFile]:
        batch = self._innermost()
        return batch.files if batch else []

    def __enter__(self) -> "Transaction":
        # `with fs.start_transaction()` is one start, not two.
        batch = (self._without_block() if self._was_started else None) or self._begin()
        batch.has_block = True
        self._blocks.append(batch)
        return self

    def __exit__(self, error_type: object, error: BaseException | None, _trace: object) -> None:
        batch, unended = self._blocks.pop(), self._without_block()
        if batch.has_ended or batch.pid != os.getpid():
            return
        if unended and batch in _BATCHES.get():
            self._end(unended, commit=True)
        had_files = bool(batch.files)
        self._end(batch, commit=error_type is None)
        if had_files and is_exit_with_zero(error):
            raise ValueError("a transaction was open at the exit, so it was not delivered")

    def start(self) -> None:
        """As in fsspec, this takes the place of an earlier start that has had no end."""
        self._begin(instead_of=self._without_block())
        self._was_started = True

    def complete(self, commit: bool = True) -> None:
        if batch := self._innermost():
            self._end(batch, commit)

    def _innermost(self) -> _Batch | None:
        owner = (self._device, os.getpid(), threading.current_thread())
        own = (it for it in reversed(_BATCHES.get()) if (it.device, it.pid, it.thread) == owner)
        return next((it for it in own if not it.has_ended), None)

    def _without_block(self) -> _Batch | None:
        batch = self._innermost()
        return batch if batch and not batch.has_block else None

    def _begin(self, instead_of: _Batch | None = None) -> _Batch:
        batch = _Batch(self._device)
        kept = [it for it in _BATCHES.get() if not it.has_ended and it is not instead_of]
        _BATCHES.set((*kept, batch))
        return batch

    def _end(self, batch: _Batch, commit: bool) -> None:
        files, batch.files, batch.has_ended = batch.files, [], True
        if commit and (outer := self._innermost()):
            outer.files += files
            return
        try:
            if commit:
                for file in files:
                    file.require_closed()
                for file in files:
                    file.commit()
        finally:
            for file in files:
                file.discard()
