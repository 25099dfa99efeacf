# A DuckDB query of Parquet now and then fails on a short read

Area: python. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

DuckDB sums a Parquet file whose last row group is small. A query can fail with "only 1078 bytes returned". That happened once in about 1,900 queries, and within 20 if Python switches threads often.

docs/python.md names the `countdown` filesystem as safe for DuckDB since 416ca2a7. No sum was seen to be wrong. In release 0.6 too: yes.

## Cause

`CountdownFile.read` cuts `size` down by the shared `tell()`, before the guard takes its lock and goes back to this thread's seek. Another thread may be near the file's end by then.

## Fix

`read` cuts `size` down under the guard's lock, after the return to this thread's seek.

## Test

`test_a_read_is_whole_though_another_thread_has_moved_to_the_end` in `python/tests/test_threads.py`.
