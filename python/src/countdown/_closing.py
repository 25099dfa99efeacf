"""Tells why a file is being closed. Only a close that the program meant may deliver it."""

import dis
import sys
import traceback
from dataclasses import dataclass
from enum import Enum, auto
from types import FrameType

# The instruction with which a `with` block calls `__exit__` for an exception.
_EXIT_FOR_EXCEPTION = dis.opmap["WITH_EXCEPT_START"]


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
    failing_blocks: int
    finalisers: int

    @classmethod
    def now(cls) -> "CallStack":
        frames = [frame for frame, _line in traceback.walk_stack(sys._getframe(1))]
        return cls(sys.exc_info()[1], sum(map(_is_failing, frames)), sum(map(_finalises, frames)))

    def cause_of_close(self, at_open: "CallStack") -> Cause:
        if self.finalisers > at_open.finalisers:
            return Cause.FINALISER
        is_new_error = self.error is not None and self.error is not at_open.error
        if is_new_error or self.failing_blocks > at_open.failing_blocks:
            return Cause.EXCEPTION
        return Cause.PROGRAM


def _is_failing(frame: FrameType) -> bool:
    return frame.f_code.co_code[frame.f_lasti] == _EXIT_FOR_EXCEPTION


def _finalises(frame: FrameType) -> bool:
    # The finaliser of `io`'s classes has no frame. It marks the object, and calls its `close`.
    if frame.f_code.co_name == "close":
        return getattr(frame.f_locals.get("self"), "_finalizing", False) is True
    return frame.f_code.co_name == "__del__"
