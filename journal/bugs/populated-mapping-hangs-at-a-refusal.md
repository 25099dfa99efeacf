# `mmap` with `MAP_POPULATE` hung at a refusal

Area: mount. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

After a revocation, or with the count used up, such an `mmap` never returned, so `run` never ended. The mount refused the same page 200,000 times in 10 s, on Linux 7.3.

## Cause

The thread's stack showed `__mm_populate` above `filemap_fault`. That loop repeats a read that failed, with no limit. `mlock` goes through it too.

## Fix

After 256 refusals in a row of one page to one thread, the mount asks `/proc` whether that thread is in `mmap` or `mlock`. If so it kills the process, and logs why. Any other mapping would have ended it by SIGBUS.

Rejected by argument: a short reply would pass for the end of the file, for every reader. SIGBUS dumps core, so the kernel does not count it as fatal until the call returns.

## Test

`mount::page_cache::a_refusal_ends_a_program_that_fills_a_mapping_and_none_that_only_tries_again` in `tests/cli`.

## Cost

Such a program no longer waits out a top-up or an outage. It still hangs if the mount may not trace and signal it: another user's, or one outside the mount's process namespace.
