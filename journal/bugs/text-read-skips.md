# A text read lost bytes when it was repeated after a top-up

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

`read(n)` of a text file skipped 597,152 bytes, and `readline` 8, with no error. So did `readlines` of a binary file.

## Cause

`TextIOWrapper` gathers chunks in a local variable, and drops them when a read raises. `readlines` does the same, and was not guarded.

## Fix

Every read of an open file passes one `Guard`. It goes back to the start of a read that raised. If a layer above may have dropped bytes, the file refuses further reads until its caller seeks. A text wrapper is known by its use of `read1`, and compression by the option of `fs.open`.

## Test

`python/tests/test_every_way.py`, the ways `readlines`, `text`, `text-line`, `text-cached` and `gzip`.

## Tried and dropped

A subclass of `TextIOWrapper` that seeks back. `fsspec.open` makes its own wrapper, and users make theirs, so it would have mended one of three.

Layers that someone else puts on were [mended later](gzip-read-skips-bytes.md). [Still open](foreign-layer-skips-after-a-refusal.md): a compiled or third-party layer that the program itself puts on, and that calls plain `read` or `readinto`.
