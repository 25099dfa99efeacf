# A full disk left a mixed tree with no mark

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

With one block left, the tree's update failed halfway, and nothing showed it.

## Cause

The [mark](stopped-mirror-leaves-mixed-tree.md) was a symbolic link, which takes a block. An update went ahead without it, so that a full disk would not fail one with nothing to change.

## Fix

The mark is the name of an empty file that is always there, `shows-ROOT` or `updating-ROOT`. No update to another version begins until it is renamed.

A tester of this fix moved a store with several passes of `rsync`, which left several such files, and a stale one rolled the tree back. Several now count as none, and the next update leaves one.

## Cost and limits

A disk that cannot take one empty file at the upgrade shows as failing until it can. The mirror serves meanwhile.

## Test

`a_tree_that_is_half_updated_says_so_on_a_disk_that_makes_no_symbolic_link` in `tests/cli/mirror_upkeep/own_stores.rs`. `labels_that_a_copy_in_several_passes_has_left_are_not_believed` is beside it.
