# A dropped pyarrow stream replaced a file with a part

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A retry wrote `rows.csv.gz` with `open_output_stream`, raised, and never closed it. Its 10 rows replaced the confirmed 1,000.

## Cause

The destructor of pyarrow's C++ wrapper calls `close` with no frame of its own.

## Fix

A close also counts as a finaliser's at the interpreter's end, or if its caller stands at an instruction that only drops an object. An exception's frames go in those ways, unless a cycle holds them.

A stream that is dropped within a call, as when its function returns normally, still looks closed by the program, and is delivered. So does one that the garbage collector frees. A callback in `gc` would show that, and was taken out again: an exception that a signal raises in such a callback is lost, so it could swallow Ctrl-C in any program.

## Test

`test_a_destructor_with_no_frame_delivers_nothing_after_an_exception` in `python/tests/test_closing.py`.
