# Blocks that jobs keep open fill their node's disk

Area: mount. State: fixed.

## Found by

An independent tester of limits.

## How it shows

32 jobs each read a shot of 40 MB. Their caches took 1,091 of 1,129 free MiB, and up to 13 jobs could not write their frames. `du` showed little.

## Cause

A reader keeps a paid block's file open, so that it can free the memory. A sweep deleted the name and counted the room as free.

## Fix

The device's readers divide an eighth of the free space for the blocks that they keep open. Beyond its part, a reader keeps a block in memory, within its usual limit. So no block is paid for more often.

We first gave them half of the free space, as the cache has. But the open blocks are the oldest, which a sweep deletes first, so the two add up: 666 of 1,129 MiB. With an eighth, one run on crowded cores still peaked at 555, and all jobs wrote their frames.

Not built: a sweep that spares open blocks would let one idle mount end all sharing. To close a block that has lost its name would charge its reader again.

The file into which a reader spills partly read blocks still has a bound for each reader, and none for the device. Many scattered readers can together take most of a small disk.

## Test

`the_blocks_that_jobs_keep_open_do_not_fill_their_nodes_disk` in `tests/cli/bounded_growth.rs`.
