# A long stall of a gateway's home can use up a count

Area: gateway. State: fixed.

## Found by

An independent tester of the fixes to homes that hang.

## How it showed

A renderer reads three tiles from each block of a file that the gateway's memory cannot hold, under `--passes 1`. The home stalls for over 5 s. Blocks that would have gone to the disk cache are fetched again, and the count runs out.

In release 0.7 too: no. Its reads waited for as long as the disk did, and so did its revocations.

## Cause

[A disk that hangs counts as one that fails](../a-home-that-hangs.md), and `--passes` has no margin for scattered reads with no disk cache.

## What was tried

A stall of 0.8 s had the same effect, since a late answer to `statfs` was taken for a full disk. [That is fixed.](../testing-homes-that-stall.md)

## Fix

Each block that is lost to a hung disk counts as a stake. Once none is left, a read that needs the disk waits for it, until a revocation or until the disk has hung for a minute. The stakes' log is on the same disk, so each process goes by its own.

## Test

`one_pass_suffices_for_tiles_that_outgrow_the_memory_while_the_home_stalls` in `tests/cli/gateway.rs`.
