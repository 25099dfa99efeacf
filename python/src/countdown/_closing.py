"""Tells why a file is being closed. Only a close that the program meant may deliver it."""

import dis
import gc
import sys
import threading
import traceback
from dataclasses import dataclass
from enum import Enum, auto
from functools import partial
from types import FrameType

from countdown._arrow import is_in_arrows_destructor
from countdown._handlers import running_handlers

# Instructions that begin so call nothing. They run code only by dropping an object.
_DROPS = (
    *("POP_TOP", "POP_EXCEPT", "STORE_FAST", "STORE_NAME", "STORE_GLOBAL", "STORE_DEREF"),
    *("DELETE_FAST", "DELETE_NAME", "DELETE_GLOBAL", "DELETE_DEREF"),
    *("STORE_ATTR", "STORE_SUBSCR", "DELETE_ATTR", "DELETE_SUBSCR"),
)


class _Collections:
    """Knows whether this thread is collecting garbage.

    Its callbacks are all compiled code. One in Python could swallow the exception of a Ctrl-C.
    """

    def __init__(self) -> None:
        # An exception's `__init__` keeps its arguments, which are a phase and that phase's details.
        self._latest, self._own = Exception("stop", {}), threading.local()
        gc.callbacks += [self._own.__setattr__, partial(Exception.__init__, self._latest)]

    def is_running(self) -> bool:
        return self._latest.args[1] is getattr(self._own, "start", None)


_COLLECTIONS = _Collections()


class Cause(Enum):
    PROGRAM = auto()
    EXCEPTION = auto()
    FINALISER = auto()


@dataclass(frozen=True)
class CallStack:
    """What a thread is in the middle of.

    A wrapper, such as a text file or ``fsspec.open``, calls plain ``close`` whatever ended it. So
    the cause is found by comparing the stack at the close with that at the open.
    """

    error: BaseException | None
    handlers: int
    finalisers: int

    @classmethod
    def now(cls) -> "CallStack":
        """Call it right from the method that opens or closes the file."""
        frames = [frame for frame, _line in traceback.walk_stack(sys._getframe(1))]
        # A compiled destructor has no frame. Unless it is Arrow's, only its occasion shows.
        occasions = [sys.is_finalizing(), _COLLECTIONS.is_running(), *map(_drops, frames[1:2])]
        finalisers = sum(map(_finalises, frames)) + sum(occasions) + is_in_arrows_destructor()
        return cls(sys.exc_info()[1], sum(map(running_handlers, frames)), finalisers)

    def cause_of_close(self, at_open: "CallStack") -> Cause:
        if self.finalisers > at_open.finalisers:
            return Cause.FINALISER
        is_new_error = self.error is not None and self.error is not at_open.error
        if is_new_error or self.handlers > at_open.handlers:
            return Cause.EXCEPTION
        return Cause.PROGRAM


def _drops(frame: FrameType) -> bool:
    return _instruction(frame).startswith(_DROPS)


def _instruction(frame: FrameType) -> str:
    return dis.opname[frame.f_code.co_code[frame.f_lasti]]


def _finalises(frame: FrameType) -> bool:
    # The finaliser of `io`'s classes has no frame. It marks the object, and calls its `close`.
    if frame.f_code.co_name == "close":
        return getattr(frame.f_locals.get("self"), "_finalizing", False) is True
    return frame.f_code.co_name == "__del__"


def is_silent_exit(error: BaseException | None) -> bool:
    """Whether ``error`` would end the program, or a generator, in silence, as a success."""
    return isinstance(error, GeneratorExit) or (isinstance(error, SystemExit) and not error.code)
