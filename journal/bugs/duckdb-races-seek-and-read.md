# DuckDB fails on Parquet through the Python package

Area: python. State: fixed.

## Found by

A lead of an independent tester of the clients.

## How it showed

DuckDB 2.0.1 with fsspec 2026.9.0 summed a table of 1.5 million rows. Most queries failed, and on an uncompressed file some gave a wrong sum with no error.

| Read through | Right | Failed | Wrong |
|---|---|---|---|
| The Python package | 0 | 15 | 1 |
| An fsspec filesystem that returns Python's own `open` | 5 | 9 | 2 |
| Each of the two, with `SET threads = 1; SET async_threads = 0` | 20 | 0 | 0 |
| A mount | 10 | 0 | 0 |

Either setting alone still gave wrong sums.

## Cause

The fault is DuckDB's. A log of its calls on one local file shows ten threads that each `seek`, and only then `read`. Each read gets the position that another thread left.

## Fix

A thread of a compiled library reads from where it has just sought, and does not move the place that Python's threads have sought. Those share one position among themselves. Seeks and reads of one file take a lock. See `python/src/countdown/_seeks.py`.

A position for every thread was rejected by argument. A program may seek in one thread and read in another, as `asyncio.to_thread` does.
To raise when two threads' calls overlap misses a thread that is overtaken between its two calls.

[Cached copies](duckdb-mixes-reads-of-a-cached-copy.md) got the same guard later. [An archive's members](duckdb-mixes-reads-in-an-archive.md) have none.

## Test

`python/tests/test_threads.py`, with the real DuckDB, which is now among the development tools.
