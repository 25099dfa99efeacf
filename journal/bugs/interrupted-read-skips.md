# A read that Ctrl-C interrupted did not keep its position

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

Repeated after a `KeyboardInterrupt`, a read of 4 MiB began further on.

## Cause

Only `OSError` made a read go back.

## Fix

The guard of every read goes back after any exception.

## Test

`python/tests/test_refusals.py`, `test_an_interrupted_read_keeps_its_position`.
