"""Follows work into other threads, which Python's context variables do not."""

import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextvars import ContextVar
from functools import partial, wraps
from typing import Any, Generic, TypeVar

T = TypeVar("T")
# The packages through which compiled code calls a filesystem.
_ADAPTERS = ("countdown", "fsspec", "pyarrow")


class Inherited(Generic[T]):
    """A context variable that new threads, and the tasks of a ``ThreadPoolExecutor``, get too."""

    def __init__(self, default: T) -> None:
        self._value, self._once = ContextVar("inherited", default=default), threading.Lock()

    def get(self) -> T:
        return self._value.get()

    def set(self, value: T) -> None:
        # A program that never sets it keeps Python's own methods.
        if self._once.acquire(blocking=False):
            self._pass_on()
        self._value.set(value)

    def _pass_on(self) -> None:
        start = threading.Thread.start
        submit: Any = ThreadPoolExecutor.submit

        @wraps(start)
        def start_with_value(thread: threading.Thread) -> None:
            value, run = self.get(), thread.run

            def run_with_value() -> None:
                vars(thread).pop("run", None)
                self._value.set(value)
                run()

            vars(thread)["run"] = run_with_value
            start(thread)

        @wraps(submit)
        def submit_with_value(pool: Any, task: Any, /, *arguments: Any, **options: Any) -> Any:
            # That one sends its tasks to other interpreters.
            if type(pool).__name__ == "InterpreterPoolExecutor":
                return submit(pool, task, *arguments, **options)
            return submit(pool, self._run, self.get(), partial(task, *arguments, **options))

        threading.Thread.start = start_with_value  # type: ignore[method-assign,assignment]
        ThreadPoolExecutor.submit = submit_with_value  # type: ignore[method-assign]

    def _run(self, value: T, task: Callable[[], Any]) -> Any:
        before = self._value.set(value)
        try:
            return task()
        finally:
            self._value.reset(before)


def is_a_librarys_thread() -> bool:
    """Whether compiled code started this thread, and no code of the program's runs in it."""
    first = sys._getframe(1)
    while first.f_back:
        first = first.f_back
    return first.f_globals.get("__name__", "").partition(".")[0] in _ADAPTERS
