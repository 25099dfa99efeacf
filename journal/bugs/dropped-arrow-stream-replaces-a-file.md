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

With real pyarrow, six of ten ways to drop a stream then still delivered it. So these count too:

- Setting or deleting an attribute or an item.
- The return of a function, for a file that pyarrow opened. That shows in Python 3.11 and 3.12, and was tried in 3.11.
- The garbage collector. A first callback in `gc` was taken out again, as an exception that a signal raises there is lost, so it could swallow Ctrl-C in any program. The present ones run no Python code.

A stream that compiled code drops, as `dict.clear` does, still looked closed by the program. [A later fix](arrow-stream-dropped-in-a-call-is-delivered.md) mends that, and replaces the rule for a return.

## Test

`test_a_destructor_with_no_frame_delivers_nothing_after_an_exception` and the test after it, in `python/tests/test_closing.py`.
