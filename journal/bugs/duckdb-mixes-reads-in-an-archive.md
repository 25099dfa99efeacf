# DuckDB's threads mix their reads of a file in an archive

Area: python. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

One thread seeks in a member of `zip::countdown://`, another seeks too, and the first reads the other's bytes.

DuckDB 2.0.1 refuses fsspec's zip filesystem, which has no `modified`. With that method added, all 20 queries of a Parquet file failed, as they did with the archive on a local disk. No wrong sum was seen.

## Cause

[DuckDB's threads share one position](duckdb-races-seek-and-read.md). Here it is that of `zipfile`'s own object.

## Fix

The archive's own file is guarded, which does not help: `zipfile` has chosen the wrong offset before Countdown is asked. Only a replacement for the members that fsspec's archives open could mend it. Unpack the file first, or set DuckDB's `threads = 1` and `async_threads = 0`.

## Test

`test_a_librarys_thread_reads_where_it_has_sought_in_an_archive` in `python/tests/test_threads.py` is expected to fail.
