# A long stall of a gateway's home can use up a count

Area: gateway. State: open.

## Found by

An independent tester of the fixes to homes that hang.

## How it showed

A renderer reads three tiles from each block of a file that the gateway's memory cannot hold, under `--passes 1`. The home stalls for over 5 s. Blocks that would have gone to the disk cache are fetched again, and the count runs out.

In release 0.7 too: no. Its reads waited for as long as the disk did, and so did its revocations.

## Cause

[A disk that hangs counts as one that fails](../a-home-that-hangs.md), and `--passes` has no margin for scattered reads with no disk cache.

## What was tried

A stall of 0.8 s had the same effect, since a late answer to `statfs` was taken for a full disk. [That is fixed.](../testing-homes-that-stall.md)

Not built: wait for the disk once the blocks that were dropped have used the count's margin. The read then does need the disk.

## Test

`scripts/known-bugs/assorted/long-stall-uses-up-a-count.py`.
