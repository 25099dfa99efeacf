"""Reads and writes under Countdown capabilities through fsspec, and lends them to jobs.

Everything goes through the ``countdown`` command and its local gateway, which verify every byte.
"""

from countdown._delivery import delivery
from countdown._errors import (
    CorruptError,
    DeniedError,
    ExhaustedError,
    ReplacedError,
    UnavailableError,
)
from countdown._file import CountdownFile
from countdown._filesystem import CountdownFileSystem
from countdown._jobs import delegate

__all__ = [
    "CorruptError",
    "CountdownFile",
    "CountdownFileSystem",
    "DeniedError",
    "ExhaustedError",
    "ReplacedError",
    "UnavailableError",
    "delegate",
    "delivery",
]
