# DuckDB gave wrong sums through `simplecache::` and `filecache::`

Area: python. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

DuckDB 2.0.1 summed a Parquet file with 8 threads, 20 times through each layer. Of the 40 queries, 24 gave a wrong sum and 2 failed.

## Cause

[Its threads share one position](duckdb-races-seek-and-read.md), and these layers handed it a plain local file.

## Fix

A cached copy is opened with the guard that Countdown's own files have. All 40 sums were then right.

Each call on such a file takes about 2 µs more. A loop over 500,000 lines took 1.1 s, where it took 0.03.

## Test

`test_a_librarys_thread_reads_where_it_has_sought` in `python/tests/test_threads.py`.
