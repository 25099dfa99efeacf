# `unshare` counted a view of two stores that were linked

Area: pruning. State: fixed.

## Found by

It was noted as a limit of [an earlier fix](unshare-counts-mirrors-tree.md).

## How it showed

One mirror's store was seeded with `cp -al` from another's, and the shared folder was a mount of the first one's tree. `unshare` took that for a copy, and both stores would go.

## Cause

A mirror named only the files that have no name outside its store. Each saw the other's names.

## Fix

With several stores, each also names its linked files. A file of the copy that two stores link does not count. That also refuses a true folder that is linked into two stores, which then needs `--last-copy`.

## Test

`unshare_does_not_count_on_a_tree_whose_other_names_are_in_a_second_store` in `tests/cli/pruning/last_copies.rs`.
