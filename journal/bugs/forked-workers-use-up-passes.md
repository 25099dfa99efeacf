# Forked workers each pay for the same block

Area: python. State: open.

## Found by

Trying the public bug reports of other systems on this one.

## How it showed

Eight forked workers read the records of one file in a shuffled order. Under `--passes 2` they got 6% of them.

## Cause

Each worker has its own gateway. [The device's cache](../one-cache-for-a-device.md) shares the bytes, but each process pays for its own keys.

## Fix

None. To share the keys through the home would let them outlast a revocation. Workers could use their parent's gateway, but it may have none when it forks. Grant a pass for each worker.

## Test

`scripts/known-bugs/assorted/forked-workers-use-up-passes.py` is expected to fail.
