"""Counts the blocks that a frame runs for an exception, by the structure of its code."""

import dis
import sys
from functools import lru_cache
from types import CodeType, FrameType

# The instructions with which an exception leaves a handler.
_CLEAN_UP = ["COPY", "POP_EXCEPT", "RERAISE"]
# In Python 3.10, those that end a handler, and those that the next instruction does not follow.
_ENDS = ("POP_EXCEPT", "END_ASYNC_FOR")
_LEAVES = ("JUMP_ABSOLUTE", "JUMP_FORWARD", "RAISE_VARARGS", "RERAISE", "RETURN_VALUE")


def running_handlers(frame: FrameType) -> int:
    """How many of the frame's ``except``, ``finally`` and ``with`` blocks run for an exception."""
    count = _by_table if sys.version_info >= (3, 11) else _by_flow
    return count(frame.f_code, frame.f_lasti)


def _by_table(code: CodeType, at: int) -> int:
    """An exception from ``at`` would leave each running handler, and enter and leave all others."""
    entries, count = vars(dis.Bytecode(code))["exception_entries"], 0
    for _ in entries:
        entry = next((it for it in entries if it.start <= at < it.end), None)
        if entry is None:
            break
        at = entry.target
        names = [dis.opname[it] for it in code.co_code[at : at + 6 : 2]]
        count += (names == _CLEAN_UP) - (names[0] == "PUSH_EXC_INFO")
    return count


@lru_cache(maxsize=1024)
def _by_flow(code: CodeType, at: int) -> int:
    """Python 3.10 has no table. Each ``SETUP_`` instruction names a handler as its jump."""
    unvisited, ways = {it.offset: it for it in dis.get_instructions(code)}, [(0, 0)]
    while ways:
        offset, count = ways.pop()
        if offset == at:
            return count
        if step := unvisited.pop(offset, None):
            if step.opcode in dis.hasjrel or step.opcode in dis.hasjabs:
                ways.append((step.argval, count + step.opname.startswith("SETUP_")))
            if step.opname not in _LEAVES:
                ways.append((offset + 2, count - (step.opname in _ENDS)))
    return 0
