# A mirror that was narrowed and widened lost files that it still had

Area: pruning. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

An archived share's only mirror was narrowed by mistake. `prune` deleted the other reel's last copy with no `--last-copy`, and widening again did not find it even without the prune.

## Cause

Narrowing dropped those copies from the record. The sweep went by the record, and the command's check by the present paths.

## Fix

[The gate](../one-gate-for-deletion.md) keeps every file whose bytes a kept version has, unless another copy is confirmed. Widening searches the whole store.

## Test

`a_mirror_that_was_narrowed_and_pruned_can_be_widened_again` in `tests/cli/mirror_upkeep/own_stores.rs`. `prune_frees_a_narrowed_mirror_only_of_files_that_are_somewhere_else` in `tests/cli/pruning/last_copies.rs` has both sides of the gate.
