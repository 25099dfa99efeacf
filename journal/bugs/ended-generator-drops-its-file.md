# A generator that was ended dropped its open file in silence

Area: python. State: fixed.

## Found by

A lead of an independent tester of the clients and connectors.

## How it showed

A generator wrote inside `with fs.open(...)`, and its caller called `close()`. Nothing was delivered, and the job exited 0.

## Cause

`GeneratorExit` discards the file, as any exception does, and Python swallows it.

## Fix

It raises `ValueError`, as `sys.exit(0)` does there. Delivering would be wrong, as a generator that is abandoned halfway ends in the same way.

## Test

`test_a_generator_that_is_ended_with_its_file_open_says_so` in `python/tests/test_closing.py`.
