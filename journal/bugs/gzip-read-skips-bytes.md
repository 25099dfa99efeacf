# A repeated read of a gzip file skipped bytes

Area: python. State: fixed.

## Found by

Left open by [an earlier fix](text-read-skips.md). An independent tester of the known issues showed it on release 0.6.

## How it showed

Under `fsspec.open(compression="gzip")`, a read was refused and then repeated after a top-up. It skipped 2 MB, with no error.

## Cause

The layer drops what it has gathered when a read raises. It calls plain `read`, so `Guard` took it for a program that may repeat the call.

## Fix

`Guard` learns of a layer in two more ways, and then refuses every read after a failed one. `fsspec.open` is made to tell it, which covers every codec. And when a read fails, it looks at its caller: a file object of the standard library is a layer, as in `gzip.open(fs.open(...))`.

The cost: an archive such as a `ZipFile` must be opened again after a refusal, even to read another member.

## Test

`python/tests/test_every_way.py`, the ways `gzip-by-url`, `gzip-over-blocks`, `compiled-by-url`, `own-gzip` and `own-gzip-cached`. `read-on-a-thread` shows that a pool's worker is no layer.

## Tried and dropped

By argument: refusing after every failed read until a seek. It needs no look at the stack, but breaks the manual's promise that a binary read can be repeated. And `zipfile` seeks before each read by itself.

Still open: a compiled or third-party layer that the program puts on by itself. Its calls look like the program's own.
