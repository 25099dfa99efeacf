"""A transaction holds back the files that its own code writes as its device, and no others.

That is the code that started it, and the coroutines, threads and tasks that it starts meanwhile.
fsspec's belongs to a filesystem object. Other threads, coroutines and forked workers then share it
unawares, and a write with a keyword escapes it, as that makes another object.

Nothing shows for whom a compiled library's thread works. Only there does the object decide.
"""

import atexit
import os
import threading
import warnings

from countdown._closing import is_silent_exit
from countdown._device import Device
from countdown._threads import Inherited, is_a_librarys_thread
from countdown._written_file import WritingFile

# The starts that the running code is inside of, outermost first. They may have ended since.
_STARTED: Inherited[tuple["Transaction", ...]] = Inherited(())
# The open ones of all threads, but for those whose place a later start has taken.
_OPEN: set["Transaction"] = set()


class Transaction:
    """Delivers none of its files if one is still open. One inside another ends with that.

    As in fsspec, any thread may end it, a second end does nothing, and it may be started again.
    One that was never started stands for the caller's current transaction.
    """

    def __init__(self, device: Device, filesystem: object) -> None:
        self._device, self._filesystem = device, filesystem
        self._files: list[WritingFile] = []
        self._is_open, self._lock, self._pid = False, threading.Lock(), os.getpid()
        self._starter: threading.Thread | None = None
        self._outer: Transaction | None = None
        # A `with` block is sure to end it. Any other start may be abandoned.
        self._blocks = 0
        self._had_start_inside = False

    def __enter__(self) -> "Transaction":
        # `with fs.start_transaction()` is one start, not two.
        if not self._is_open_for(self._device):
            self._begin()
        self._blocks += 1
        return self

    def __exit__(self, error_type: object, error: BaseException | None, _trace: object) -> None:
        if self._starter is None:
            blocks = [it for it in _STARTED.get() if it._blocks and it._device == self._device]
            if blocks:
                blocks[-1].__exit__(error_type, error, _trace)
            else:
                self.complete(commit=error_type is None)
            return
        self._blocks = max(self._blocks - 1, 0)
        if self._blocks and error_type is None:
            return
        if (unended := self._loose_start()) and unended._outer is self:
            unended._abandon()
        had_files = self._has_files()
        self.complete(commit=error_type is None)
        if had_files and is_silent_exit(error):
            raise ValueError("a transaction was open at the exit, so it was not delivered")

    def __del__(self) -> None:
        self._abandon()

    @property
    def files(self) -> list[WritingFile]:
        return (self if self._starter else self._current() or self)._files

    def hold(self, files: list[WritingFile]) -> bool:
        """Gives the files to the caller's current transaction. False if it is in none."""
        current = self._current()
        return current is not None and current._take(files)

    def start(self) -> None:
        """As in fsspec, this takes the place of an earlier start that has had no end."""
        self._abandon()
        if unended := self._loose_start():
            _STARTED.set(tuple(it for it in _STARTED.get() if it is not unended))
            _OPEN.discard(unended)
        self._begin()
        if self._outer:
            self._outer._had_start_inside = True

    def complete(self, commit: bool = True) -> None:
        if self._starter is None:
            if meant := self._meant():
                meant.complete(commit)
            return
        files = self._end()
        if commit and files and self._outer and self._outer._take(files):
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

    def _begin(self) -> None:
        self._outer, self._starter = self._current(), threading.current_thread()
        self._files, self._is_open, self._pid = [], True, os.getpid()
        others = (it for it in _STARTED.get() if it._is_open and it is not self)
        _STARTED.set((*others, self))
        _OPEN.add(self)

    def _take(self, files: list[WritingFile]) -> bool:
        """False if it has ended, and so have all that it was inside of."""
        with self._lock:
            if self._is_open:
                self._files += files
                return True
        return self._outer is not None and self._outer._take(files)

    def _end(self) -> list[WritingFile]:
        if not self._is_open_for(self._device):
            return []
        _OPEN.discard(self)
        with self._lock:
            files, self._files, self._is_open = self._files, [], False
            return files

    def _abandon(self) -> None:
        if files := self._end():
            for file in files:
                file.discard()
            warnings.warn("a transaction never ended, so it was not delivered", stacklevel=1)

    def _is_open_for(self, device: Device) -> bool:
        """A forked worker's copy is not open."""
        return self._is_open and (self._device, self._pid) == (device, os.getpid())

    def _has_files(self) -> bool:
        return self._is_open_for(self._device) and bool(self._files)

    def _current(self) -> "Transaction | None":
        if is_a_librarys_thread():
            return self._of_filesystem()
        return next((it for it in reversed(_STARTED.get()) if it._is_open_for(self._device)), None)

    def _of_filesystem(self) -> "Transaction | None":
        own = [it for it in list(_OPEN) if it._filesystem is self._filesystem]
        own = [it for it in own if it._is_open_for(self._device)]
        innermost = set(own) - {it._outer for it in own}
        if len(innermost) > 1:
            raise ValueError(
                "this call may belong to several transactions; give each a filesystem object of "
                "its own, with skip_instance_cache=True"
            )
        return next(iter(innermost), None)

    def _loose_start(self) -> "Transaction | None":
        """The current transaction, if this thread started it with no block."""
        current = self._current()
        if current and not current._blocks and current._starter is threading.current_thread():
            return current
        return None

    def _meant(self) -> "Transaction | None":
        """The transaction that ``end_transaction`` or ``fs.transaction.complete`` ends."""
        current = self._current()
        if current is None:
            others = self._of_filesystem()
            return others if others and not others._blocks else None
        if current and current._blocks and current._had_start_inside:
            raise ValueError("the transaction that was started in this block has ended already")
        return current


@atexit.register
def _warn_of_open_transactions() -> None:
    """Their files stay, as a later exit handler may end them."""
    if any(it._has_files() for it in list(_OPEN)):
        warnings.warn("a transaction has not ended, so its files are not delivered", stacklevel=1)
