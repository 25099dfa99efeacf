# One long path left a tree stale, and then stopped the mirror

Area: mirrors. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A version had a path of 4,049 bytes. `share --wait` exited 0 with all of `newest` stale. After a `prune` the mirror never copied again.

## Cause

With the home's path before it, the path was more than the kernel takes. The tree's update gave up there with a warning, and the deletion failed there for ever.

## Fix

Every use of a path in the store goes through `crates/mirror/src/deep.rs`, which opens a folder on the way when the path is too long. The tree has such files too, and its special case is gone.

## Test

`the_longest_paths_are_in_the_tree_and_are_pruned` in `tests/cli/mirror_upkeep/carrying_on.rs`.
