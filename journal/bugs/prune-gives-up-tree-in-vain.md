# A full mirror gave up its last whole version for one that could never fit

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

After `prune` the mirror had no tree, and still could not hold the newest version.

## Cause

Any local fault in the copy made it delete the tree, if the publisher had confirmed the newest version.

## Fix

It first compares the files that it lacks with the free disk, the owner's limit and all that may go. `--last-copy` skips that.

## Cost and limits

The sum leaves out the library's records, the tree's further copies and a user's quota, so a version that misses by those still takes the tree. On a disk that compresses, one that would fit may need `--last-copy`.

## Test

`a_full_mirror_gives_up_its_tree_only_for_a_version_that_can_fit` in `tests/cli/full_disk.rs`.
