# A refused file hung `multiprocessing.Pool`

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

An open file was handed to `pool.map`, and its count was used up. The call never returned, and nothing was printed.

## Cause

The copy opened the file while the worker unpickled its task. A pool's worker takes an `OSError` there for a closed pipe, and exits.

## Fix

The pickle has the file's size and hash, and the copy asks for nothing until it is read.
A file with fsspec's `cache_type="all"` went on hanging the pool in release 0.5, as that cache reads while it is made. A copy now makes its cache at its first read.

## Test

`test_a_pool_raises_the_refusal_of_a_file_that_it_was_handed` in `python/tests/test_processes.py`.
