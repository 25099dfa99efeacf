# A block that ran out of descriptors left its loan live

Area: python. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

The block ended with "Too many open files". So did starting `revoke`, and the caller saw only that error, with no id.

## Cause

Only `UnavailableError` was tried again and reported with the id.

## Fix

The lender holds eight descriptors during the block, and frees them to revoke. Any failure to revoke becomes the `UnavailableError` that names the command to run.

## Test

`python/tests/test_processes.py`, `test_a_block_that_uses_up_its_descriptors_still_revokes`.
