# `prune` left a pruned version in a former mirror's tree

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror published, and so stopped being one. After `prune --last-copy` there, the old take was still in its `newest`.

## Cause

Only a mirror updates its tree, and only the end of a share deleted it.

## Fix

A `prune` on the publisher gives up the tree, with the same leave as a full disk needs.

## Test

`prune_frees_the_tree_of_a_mirror_that_has_become_the_publisher` in `tests/cli/pruning/last_copies.rs`.
