# DuckDB fails on Parquet through the Python package

Area: python. State: limit.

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

None here. The manual names the two ways that work.

A position for each thread was rejected by argument. A program may seek in one thread and read in another, and would then get the wrong bytes from us.
To raise when two threads' calls overlap misses a thread that is overtaken between its two calls.

## Test

None, as it shows without Countdown.
