"""Notes the tasks, threads and processes that a block starts, so that its end can wait for them.

Between two files, nothing on the disk shows that a worker has more to write. The standard library
has no hook for new work, so the first block wraps its ways in. The wrappers note nothing outside a
block. See ``journal/bugs/busy-pool-is-delivered-half.md``.
"""

import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache, wraps
from multiprocessing.pool import ApplyResult, IMapIterator
from multiprocessing.process import BaseProcess
from threading import Thread
from typing import Any
from weakref import WeakValueDictionary

# A worker may report that it is done a moment before it ends. One that was started to outlast the
# block must not hang it.
PATIENCE_SECONDS = 5.0

_open_blocks: ContextVar[tuple["Workers", ...]] = ContextVar("countdown_blocks", default=())


class Workers:
    """What one thread or asyncio task has started during a block."""

    def __init__(self) -> None:
        # Whatever is unfinished has another owner, and a finished task's result may be large.
        self._started: WeakValueDictionary[int, Any] = WeakValueDictionary()

    def add(self, work: Any) -> None:
        self._started[id(work)] = work

    def require_finished(self) -> None:
        """Raises ``ValueError`` if one goes on for long, or fails too late for the block to see."""
        started = (it() for it in self._started.valuerefs())
        late = [it for it in started if it is not None and _is_running(it)]
        deadline = time.monotonic() + PATIENCE_SECONDS
        for work in late:
            while _is_running(work) and time.monotonic() < deadline:
                time.sleep(0.01)
            if _is_running(work) or _has_failed(work):
                raise ValueError(
                    f"nothing was delivered, as the block ended before {work!r} had finished; wait "
                    "for it inside the block, or start it outside if it writes nothing there"
                )


@contextmanager
def noting_workers() -> Iterator[Workers]:
    _wrap_the_standard_library()
    workers = Workers()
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
    # A process can be closed only once it has ended.
    return not vars(work).get("_closed") and bool(work.is_alive())


def _has_failed(work: Any) -> bool:
    if isinstance(work, Future):
        return work.cancelled() or work.exception() is not None
    if isinstance(work, ApplyResult):
        return not work.successful()
    if isinstance(work, IMapIterator):
        return not all(is_success for is_success, _ in list(vars(work)["_items"]))
    return isinstance(work, BaseProcess) and bool(work.exitcode)


@cache
def _wrap_the_standard_library() -> None:
    for executor in ThreadPoolExecutor, ProcessPoolExecutor:
        _wrap(executor, "submit", lambda _, future: future)
    for result in ApplyResult, IMapIterator:
        _wrap(result, "__init__", lambda result, _: result)
    # Pools and libraries keep daemons, which wait for work.
    for worker in Thread, BaseProcess:
        _wrap(worker, "start", lambda worker, _: None if worker.daemon else worker)


def _wrap(owner: type, name: str, work_of: Callable[[Any, Any], Any]) -> None:
    """``work_of`` gets the method's object and result, and gives what to note."""
    method = getattr(owner, name)

    @wraps(method)
    def noting(self: Any, /, *arguments: Any, **keywords: Any) -> Any:
        blocks = _open_blocks.get()
        if not blocks:
            return method(self, *arguments, **keywords)
        # An executor starts its own threads and processes here, and they outlast the task.
        token = _open_blocks.set(())
        try:
            result = method(self, *arguments, **keywords)
        finally:
            _open_blocks.reset(token)
        if (work := work_of(self, result)) is not None:
            for block in blocks:
                block.add(work)
        return result

    setattr(owner, name, noting)
