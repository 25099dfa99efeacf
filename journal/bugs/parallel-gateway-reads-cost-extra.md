# Parallel gateway reads cost extra

Area: access. State: fixed.

## Found by

An independent tester of the fixes to access. Those fixes brought it.

## How it showed

Eight threads read 200 small files once each through `gateway --cache-mib 0 --disk-cache 0`, under a count of 4,000. That costs 372 units in 3 of 3 runs, where gateway.md says one a block. Read to its end, the count gave about 3,830 reads. The default cache, or one thread, costs 200, and a count of 220 paid 207.

## Cause

A request fetches its first block, syncs its row in the record of what was sent, and then sends the block. With no cache, another request's fetch dropped the block meanwhile, as long as a stake could pay for it again. Every tool now waits for that sync. The first guess, that read-ahead was evicted, was wrong.

## Fix

The first 8 MiB of claimed blocks stay, however small the cache is.

## Test

`tests/cli/gateway.rs`, `parallel_readers_pay_once_for_each_small_file_with_no_cache`.
