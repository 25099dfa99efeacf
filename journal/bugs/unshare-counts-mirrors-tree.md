# `unshare` counted on a mirror's own tree

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner on the mirror's machine, with a home of its own, shared the mirror's `newest`. `unshare` took that for the publisher's copy and exited 0. No copy was left.

## Cause

A device knew only its own store.

## Fix

A store has a mark, `.countdown-mirror`, and one of an earlier release is known by the library beside it. `share` and `mirror adopt` refuse a folder in any store, and no deletion counts on a file in another device's.

That missed a tree that is exported or bind-mounted without the folders above it, as the same tester showed. Such files are now known by [their status times](../one-gate-for-deletion.md#a-copy-that-is-only-a-view).

## Test

`the_store_of_another_device_is_neither_shared_nor_counted_on`, `unshare_does_not_count_on_a_mirrors_tree_that_is_mounted_elsewhere` and, for the other side, `unshare_counts_on_hard_links_to_a_mirrors_files`, in `tests/cli/pruning/last_copies.rs`.

## Limits

NFS and SMB were not tried. A file whose only names are in the stores of two mirrors, as after `cp -al` of a home, seems to each to have a name outside.
