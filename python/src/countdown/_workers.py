"""Notes the tasks, threads and processes that a block starts, so that its end can wait for them.

Between two files, nothing on the disk shows that a worker has more to write. The standard library
has no hook for new work, so the first block wraps its ways in. The wrappers note nothing outside a
block. See ``journal/bugs/busy-pool-is-delivered-half.md``.
"""

import os
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache, partial, wraps
from multiprocessing.managers import BaseManager
from multiprocessing.pool import ApplyResult, IMapIterator
from multiprocessing.process import BaseProcess
from pathlib import Path
from subprocess import Popen
from threading import Thread
from types import FrameType
from typing import Any
from weakref import WeakSet, WeakValueDictionary

# A worker may report that it is done a moment before it ends. One that was started to outlast the
# block must not hang it.
PATIENCE_SECONDS = 5.0

Blocks = tuple["Workers", ...]

_open_blocks: ContextVar[Blocks] = ContextVar("countdown_blocks", default=())
_failed_threads: WeakSet[Thread] = WeakSet()


class Workers:
    """What one thread or asyncio task has started during a block, and what that has started."""

    def __init__(self, folder: Path) -> None:
        self._folder = str(folder)
        self._programs: list[Popen[Any]] = []
        # Whatever is unfinished has another owner, and a finished task's result may be large.
        self._started: WeakValueDictionary[int, Any] = WeakValueDictionary()
        self._has_news = False

    def add(self, work: Any) -> None:
        self._started[id(work)] = work
        self._has_news = True

    def add_if_given_the_folder(self, program: Popen[Any], words: list[Any]) -> None:
        """Other programs are often meant to outlast the block, such as a gateway for its reads."""
        texts = (os.fsdecode(it) for it in words if isinstance(it, (str, bytes, os.PathLike)))
        if any(self._folder in it for it in texts):
            # It may have no other owner.
            self._programs.append(program)
            self.add(program)

    def require_finished(self) -> None:
        """Raises ``ValueError`` if one goes on for long, or fails too late for the block to see."""
        late: dict[int, Any] = {}
        deadline = time.monotonic() + PATIENCE_SECONDS
        while running := self._running():
            late.update((id(it), it) for it in running)
            if time.monotonic() >= deadline:
                break
            time.sleep(0.01)
        for work in running or filter(_has_failed, late.values()):
            raise ValueError(
                f"nothing was delivered, as the block ended before {work!r} had finished; wait "
                "for it inside the block, or start it outside if it writes nothing there"
            )

    def _running(self) -> list[Any]:
        # A worker may start another and end, between the listing and the look at it.
        while True:
            self._has_news = False
            started = (it() for it in self._started.valuerefs())
            running = [it for it in started if it is not None and _is_running(it)]
            if running or not self._has_news:
                return running


@contextmanager
def noting_workers(folder: Path) -> Iterator[Workers]:
    _wrap_the_standard_library()
    workers = Workers(folder)
    _open_blocks.set((*_open_blocks.get(), workers))
    try:
        yield workers
    finally:
        _open_blocks.set(tuple(it for it in _open_blocks.get() if it is not workers))


def _is_running(work: Any) -> bool:
    if isinstance(work, Future):
        return not work.done()
    if isinstance(work, ApplyResult):
        return not work.ready()
    if isinstance(work, IMapIterator):
        return vars(work)["_job"] in vars(work)["_cache"]
    if isinstance(work, Popen):
        return _end_of(work) is None
    # A process can be closed only once it has ended.
    return not vars(work).get("_closed") and bool(work.is_alive())


def _has_failed(work: Any) -> bool:
    if isinstance(work, Future):
        return work.cancelled() or work.exception() is not None
    if isinstance(work, ApplyResult):
        return not work.successful()
    if isinstance(work, IMapIterator):
        return not all(is_success for is_success, _ in list(vars(work)["_items"]))
    if isinstance(work, Popen):
        return bool(_end_of(work))
    if isinstance(work, Thread):
        return work in _failed_threads
    return not vars(work).get("_closed") and bool(work.exitcode)


def _end_of(program: Popen[Any]) -> int | None:
    """Like ``poll``, which would take the status from asyncio's watcher."""
    if program.returncode is not None:
        return program.returncode
    try:
        ended = os.waitid(os.P_PID, program.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return program.returncode or 0
    return ended.si_status if ended else None


@cache
def _wrap_the_standard_library() -> None:
    _wrap(ThreadPoolExecutor, "submit", lambda _, future: future, _pass_blocks_to_task)
    _wrap(ProcessPoolExecutor, "submit", lambda _, future: future)
    # Other libraries have executors too, such as joblib's.
    _wrap(Future, "__init__", lambda future, _: future if _is_called_by_a_pool() else None)
    for result in ApplyResult, IMapIterator:
        _wrap(result, "__init__", lambda result, _: result)
    _wrap(Thread, "start", _unless_it_waits_for_work, _pass_blocks_to_thread)
    _wrap(BaseProcess, "start", _unless_it_waits_for_work)
    _wrap_popen()


def _wrap_popen() -> None:
    start: Any = Popen.__init__

    @wraps(start)
    def noting(self: Popen[Any], /, *arguments: Any, **keywords: Any) -> None:
        start(self, *arguments, **keywords)
        for block in _open_blocks.get():
            words = self.args if isinstance(self.args, (list, tuple)) else [self.args]
            settings = [keywords.get("cwd"), *(keywords.get("env") or {}).values()]
            block.add_if_given_the_folder(self, [*words, *settings])

    Popen.__init__ = noting  # type: ignore[assignment,method-assign]


def _unless_it_waits_for_work(worker: Thread | BaseProcess, _: None = None) -> Any:
    """Libraries keep daemons, and pools keep their workers. A pool's tasks are noted instead."""
    return None if worker.daemon or _is_called_by_a_pool() else worker


def _is_called_by_a_pool() -> bool:
    frame: FrameType | None = sys._getframe()
    while frame and frame.f_globals is globals():
        frame = frame.f_back
    caller = frame and frame.f_locals.get("self")
    return issubclass(type(caller), (Executor, BaseManager))


def _pass_blocks_to_task(blocks: Blocks, _: Executor, task: tuple[Any, ...]) -> tuple[Any, ...]:
    return (partial(_run_within, blocks, task[0]), *task[1:]) if task else task


def _pass_blocks_to_thread(blocks: Blocks, thread: Thread, _: tuple[Any, ...]) -> tuple[Any, ...]:
    own_run, run = vars(thread).get("run"), thread.run

    def run_and_note_a_failure() -> None:
        try:
            _run_within(blocks, run)
        except BaseException as error:
            if not isinstance(error, SystemExit) or error.code:
                _failed_threads.add(thread)
            raise
        finally:
            # Otherwise the thread would keep itself, and all that it has, until a collection.
            vars(thread).pop("run", None)
            if own_run:
                vars(thread)["run"] = own_run

    if _unless_it_waits_for_work(thread):
        vars(thread)["run"] = run_and_note_a_failure
    return ()


def _run_within(blocks: Blocks, work: Callable[..., Any], /, *more: Any, **keywords: Any) -> Any:
    token = _open_blocks.set(blocks)
    try:
        return work(*more, **keywords)
    finally:
        _open_blocks.reset(token)


def _wrap(
    owner: type,
    name: str,
    work_of: Callable[[Any, Any], Any],
    prepare: Callable[[Blocks, Any, tuple[Any, ...]], tuple[Any, ...]] | None = None,
) -> None:
    """``work_of`` gets the method's object and result, and gives what to note. ``prepare`` gives
    the method's arguments."""
    method = getattr(owner, name)

    @wraps(method)
    def noting(self: Any, /, *arguments: Any, **keywords: Any) -> Any:
        blocks = _open_blocks.get()
        if not blocks:
            return method(self, *arguments, **keywords)
        if prepare:
            arguments = prepare(blocks, self, arguments)
        # An executor starts its own threads and processes here, and they outlast the task.
        result = _run_within((), method, self, *arguments, **keywords)
        if (work := work_of(self, result)) is not None:
            for block in blocks:
                block.add(work)
        return result

    setattr(owner, name, noting)
