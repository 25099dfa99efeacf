"""Keeps a seek with the read that it was made for, where a compiled library's threads share a file.

DuckDB's threads each seek and then read, with no lock but the interpreter's, which they lose in
between. Threads that run Python code share one position, as they do in any file.
"""

import threading
from collections.abc import Callable


class Seeks:
    """The seeks of one file that no read has followed yet."""

    def __init__(self) -> None:
        self._of_python: int | None = None
        # Python forgets a library's thread, and so its seek, when that leaves the interpreter.
        self._of_library = threading.local()

    def note(self, position: int, is_by_python: bool) -> None:
        if is_by_python:
            self._of_python, self._of_library.position = position, None
        else:
            self._of_library.position = position

    def start_of_read(self, position: int, is_by_python: Callable[[], bool]) -> int:
        """Where this thread's read begins, in a file that is at ``position``."""
        own: int | None = vars(self._of_library).pop("position", None)
        if own is not None:
            return own
        sought, self._of_python = self._of_python, None
        return position if sought is None or sought == position or not is_by_python() else sought
