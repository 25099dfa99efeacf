"""A transaction holds back the files that any thread opens through its filesystem object.

That is fsspec's rule. Where fsspec would lose a file in silence, this raises or warns.
"""

import atexit
import os
import threading
import warnings
from weakref import ref

from countdown._caller import caller
from countdown._closing import is_silent_exit
from countdown._written_file import WritingFile

# The transactions that take files, outermost first.
_OPEN: list["Transaction"] = []
# Those that a later start has replaced. They take no files, but whoever has one may still end it.
_REPLACED: set[ref["Transaction"]] = set()
_LOCK = threading.RLock()
_ADVICE = "give each a filesystem object of its own, with skip_instance_cache=True"


class Transaction:
    """Delivers none of its files if one is still open. One inside a block ends with that block.

    As in fsspec, any thread may end it, a second end does nothing, and it may be started again.
    One that was never started stands for its filesystem's innermost transaction.
    """

    def __init__(self, filesystem: object, overtaken: set[str]) -> None:
        self._filesystem = filesystem
        # The threads and tasks whose last start on this filesystem was replaced by another's.
        self._overtaken = overtaken
        self._files: list[WritingFile] = []
        # The paths that were written meanwhile, and that no transaction holds back.
        self._missed: list[str] = []
        self._starter: str | None = None
        self._pid = os.getpid()
        # A `with` block is sure to end it. Any other start may be abandoned.
        self._blocks = 0
        self._had_start_inside = False

    def __enter__(self) -> "Transaction":
        with _LOCK:
            self._require_no_others_block()
            # `with fs.start_transaction()` is one start, not two, whoever enters it.
            if self in self._stack():
                self._starter = caller()
                self._overtaken.discard(caller())
            self._take_over()
            if self not in self._stack():
                self._begin()
            self._blocks += 1
        return self

    def __exit__(self, error_type: object, error: BaseException | None, _trace: object) -> None:
        if self._starter is None:
            if blocks := [it for it in self._stack() if it._blocks]:
                blocks[-1].__exit__(error_type, error, _trace)
            else:
                self.complete(commit=error_type is None)
            return
        self._blocks = max(self._blocks - 1, 0)
        if self._blocks and error_type is None:
            return
        stack, had_files = self._stack(), self._has_files()
        try:
            if self in stack[-2:-1] and not stack[-1]._blocks:
                stack[-1]._abandon()
        finally:
            self.complete(commit=error_type is None)
        if had_files and is_silent_exit(error):
            raise ValueError("a transaction was open at the exit, so it was not delivered")

    def __del__(self) -> None:
        if self._has_files():
            self._abandon()

    @property
    def files(self) -> list[WritingFile]:
        stack = self._stack()
        return (stack[-1] if stack and self._starter is None else self)._files

    def hold(self, files: list[WritingFile]) -> bool:
        """Gives the files to the filesystem's innermost transaction. False if it has none."""
        with _LOCK:
            if stack := self._stack():
                stack[-1]._files += files
            else:
                _note_missed(files, _OPEN)
            _note_missed(files, [it for weak in list(_REPLACED) if (it := weak())])
            return bool(stack)

    def start(self) -> None:
        """As in fsspec, this takes the place of an earlier start that has had no end."""
        with _LOCK:
            self._take_over()
            self._abandon()
            # Whoever has the earlier one may still end it. Otherwise it is abandoned on return.
            earlier = self._stack()[-1:]
            if earlier and not earlier[0]._blocks:
                earlier[0]._give_way()
            for outer in self._stack()[-1:]:
                outer._had_start_inside = True
            self._begin()

    def complete(self, commit: bool = True) -> None:
        if self._starter is None:
            if meant := self._meant():
                meant.complete(commit)
            return
        with _LOCK:
            stack = self._stack()
            outer = stack[: stack.index(self)] if self in stack else []
            files, missed = self._end()
            if commit and any(it._blocks for it in outer):
                outer[-1]._files += files
                return
        if not commit:
            self._drop(files, missed, "was cancelled")
            if missed and self._starter in self._overtaken:
                raise ValueError(
                    "another thread or task replaced this transaction, so its rollback does not "
                    f"undo {', '.join(missed)}; {_ADVICE}"
                )
            return
        try:
            for file in files:
                file.require_closed()
            for file in files:
                file.deliver()
                _note_missed([file], _OPEN)
        except BaseException:
            self._drop(files, missed, "failed")
            raise

    def _stack(self) -> list["Transaction"]:
        """The filesystem's open transactions, outermost first. They have one starter."""
        return [it for it in list(_OPEN) if it._filesystem is self._filesystem]

    def _require_no_others_block(self) -> None:
        if any(it._blocks and it._starter != caller() for it in self._stack()):
            raise ValueError(f"another thread or task has a transaction open; {_ADVICE}")

    def _take_over(self) -> None:
        """Replaces another caller's start, as :meth:`start` does one's own: it may be abandoned."""
        self._require_no_others_block()
        for other in self._stack():
            if other._starter and other._starter != caller():
                self._overtaken.add(other._starter)
                other._give_way()

    def _give_way(self) -> None:
        _OPEN.remove(self)
        _REPLACED.add(ref(self, _REPLACED.discard))

    def _meant(self) -> "Transaction | None":
        """The transaction that ``end_transaction`` or ``fs.transaction.complete`` ends."""
        if caller() in self._overtaken:
            self._overtaken.discard(caller())
            raise ValueError(f"another thread or task replaced this transaction; {_ADVICE}")
        if not (stack := self._stack()):
            return None
        if stack[-1]._blocks:
            self._require_no_others_block()
            if stack[-1]._had_start_inside:
                raise ValueError("the transaction that was started in this block has ended already")
        return stack[-1]

    def _begin(self) -> None:
        # A replaced transaction goes on with its files.
        self._files, self._missed = self._end()
        self._starter, self._pid = caller(), os.getpid()
        self._overtaken.discard(caller())
        _OPEN.append(self)

    def _end(self) -> tuple[list[WritingFile], list[str]]:
        with _LOCK:
            if self in _OPEN:
                _OPEN.remove(self)
            _REPLACED.discard(ref(self))
            ended, self._files, self._missed = (self._files, self._missed), [], []
        return ended if self._pid == os.getpid() else ([], [])

    def _abandon(self) -> None:
        self._drop(*self._end(), "never ended")

    def _drop(self, files: list[WritingFile], missed: list[str], why: str) -> None:
        # An overtaken starter may still want its files.
        starter = None if self._starter in self._overtaken else self._starter
        dropped = [name for file in files if (name := file.cancel(starter))]
        lists = {"not delivered": dropped, "written outside it, and not undone": missed}
        if told := [f"{what}: {', '.join(names)}" for what, names in lists.items() if names]:
            warnings.warn("; ".join([f"a transaction {why}", *told]), stacklevel=1)

    def _has_files(self) -> bool:
        """A forked worker's copy has none."""
        return self._pid == os.getpid() and bool(self._files)


def _note_missed(files: list[WritingFile], transactions: list[Transaction]) -> None:
    for transaction in list(transactions):
        transaction._missed += [repr(file.path) for file in files]


def _forget_the_parents() -> None:
    global _LOCK
    _LOCK = threading.RLock()
    _OPEN.clear()
    _REPLACED.clear()


os.register_at_fork(after_in_child=_forget_the_parents)


@atexit.register
def _warn_of_open_transactions() -> None:
    """Their files stay, as a later exit handler may end them."""
    if names := ", ".join(file.whereabouts() for it in list(_OPEN) for file in it._files):
        warnings.warn(f"a transaction has not ended; not delivered: {names}", stacklevel=1)
