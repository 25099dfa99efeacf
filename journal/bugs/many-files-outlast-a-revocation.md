# With many cached files, reads go on for seconds after a revocation

Area: mount. State: fixed.

## Found by

A search of other systems' bug reports for faults that this one could have too.

## How it showed

With 300,000 files in the page cache, some were read over 3 s after the revocation.

## Cause

The purge started a blocking task for each file, on up to 512 threads.

## Fix

Eight threads share one list. The kernel makes a purge wait for its file's reads in flight, so the threads are doubled whenever none has got on for 10 ms.

On a busy machine the last of 300,000 files was read 0.9 s after the revocation. The time still grows with the files, as the kernel has no call that drops all of a mount's pages. The manual gives the rate.

## Test

`a_revocation_reaches_each_of_thousands_of_cached_files` in `tests/cli/mount.rs` checks that no file is left out. No test times it.
