# A revoked job's blocks stay on the disk, encrypted

Area: mount. State: fixed.

## Found by

An independent tester of [the device's cache](../one-cache-for-a-device.md).

## How it showed

The blocks that only a revoked capability had read were still in `cache/blocks` after 620 s, though its gateway ran on. Another job under `run` could open them, and got only ciphertext. The goals were a purge within ten minutes, and a cache that a job cannot open.

## Cause

Only a full cache deletes anything, and a job runs as the cache's user. A block's key comes from its bytes, so whoever can guess a whole block can check the guess.

## Fix

A block belongs to its last reader, and goes at that reader's revocation or under ten minutes after its end. [A process stays behind](../one-cache-for-a-device.md#the-purge) for that. Until then a job of the same user can still open the ciphertext.

## Test

`a_revocation_purges_the_blocks_that_the_job_was_the_last_to_pay_for` and `blocks_last_while_their_reader_runs_and_under_nine_minutes_longer` in `crates/client/tests/client/device_cache.rs`, and `a_job_leaves_a_process_behind_that_holds_nothing_of_it_and_purges_its_blocks` in `tests/cli/run.rs`.
