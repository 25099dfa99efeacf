# A revoked job's blocks stay on the disk, encrypted

Area: mount. State: open.

## Found by

An independent tester of [the device's cache](../one-cache-for-a-device.md).

## How it showed

The blocks that only a revoked capability had read were still in `cache/blocks` after 620 s, though its gateway ran on. Another job under `run` could open them, and got only ciphertext. The goals were a purge within ten minutes, and a cache that a job cannot open.

## Cause

Only a full cache deletes anything, and a job runs as the cache's user. A block's key comes from its bytes, so whoever can guess a whole block can check the guess.

## Fix

None. A reader that learns of its revocation could delete the blocks that it has open, at the price of a fetch for its neighbours. Use `--disk-cache 0`, or delete the files.

## Test

`scripts/known-bugs/assorted/revoked-blocks-are-not-purged.py` is expected to fail.
