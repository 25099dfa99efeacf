"""A signal handler may raise at any line."""

import itertools
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from types import FrameType
from typing import Any

from countdown import CountdownFileSystem


def gateways_of(cap: str) -> int:
    count = 0
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            count += cap.encode() in (process / "cmdline").read_bytes()
    return count


def interrupter(step: int) -> Any:
    """A trace function that raises before that step of choosing a gateway."""
    steps = itertools.count()

    def trace(frame: FrameType, event: str, _: object) -> Any:
        is_step = event == "call" and frame.f_back and frame.f_back.f_code.co_name == "using"
        if is_step and frame.f_code.co_name != "__exit__" and next(steps) == step:
            raise KeyboardInterrupt

    return trace


def test_an_interrupted_call_loses_no_gateway(
    share: Callable[..., str], fs: CountdownFileSystem
) -> None:
    cap = share({"f": b"1"})
    for step, is_running in itertools.product(range(10), [False, True]):
        if is_running:
            fs.cat_file(f"{cap}/f")
        sys.settrace(interrupter(step))
        with suppress(KeyboardInterrupt):
            fs.cat_file(f"{cap}/f")
        sys.settrace(None)
        assert fs.cat_file(f"{cap}/f") == b"1"
        fs.close()
        assert gateways_of(cap) == 0, step
