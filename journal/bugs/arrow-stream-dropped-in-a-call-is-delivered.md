# An unclosed pyarrow stream was delivered if a call or a return dropped it

Area: python. State: fixed.

## Found by

A reading of the code, when [the other ways to drop one](dropped-arrow-stream-replaces-a-file.md) were mended.

## How it showed

A compressed or buffered stream was never closed. `list.clear` dropped it, or a return did on Python 3.10, and it was delivered as it stood. A test skipped that return.

## Cause

Python's frames are the same in `stream.close()` as in any other call that drops the stream.

## Fix

Arrow closes a dropped stream through one exported function, `CloseFromDestructor`. The file looks for that on the thread's stack of compiled code, with `backtrace` and `dladdr`. That replaces the guess from a return's bytecode, and took under 1 ms a close in 11 of 12 trials, and 14 ms in one.

It was tried with pyarrow 25 and 27, on Python 3.10, 3.11, 3.13 and 3.14. The tests now install pyarrow.

musl has no `backtrace`, so there the file calls `_Unwind_Backtrace`, which Arrow links. The test plays that on glibc with `backtrace` hidden, a return included. pyarrow 27's wheel for musl exports both the unwinder and the destructor, but no Python with musl was run.

## Test

`test_a_stream_of_arrows_is_delivered_by_its_close_and_by_no_drop` in `python/tests/test_closing.py`.
