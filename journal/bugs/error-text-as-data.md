# Python returned the gateway's error text as a file's bytes

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

`cat_file(path, 0, 1e6)` gave the right length, beginning with `{"code":2,"error":`.

## Cause

The bound went into the `Range` header as `999999.0`. The gateway answered 416, which the package took for a range past the end, and it read that body as data.

## Fix

Bounds pass `operator.index`. Apart from that, the one function that sends requests reads and drops the body of a 416, so only that of a 200 or 206 can reach a file.

## Test

`python/tests/test_refusals.py`, `test_a_bound_that_is_no_integer_is_refused_and_an_error_is_never_data`.
