# A mirror's tree mixed two versions for good

Area: mirrors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror was stopped while it changed `newest` from version 1 to 2. Version 3 was published, and the publisher lost. The tree kept 2,549 frames of one take and 451 of the other.

## Cause

Only the update to the ledger's newest version put the tree right, and that needs it whole.

## Fix

An update first leaves [a mark](full-disk-mixes-tree-unmarked.md) that names its version. An attempt that finds one finishes that update before anything else.

## Cost and limits

One more sync for each version. The tree of a mirror that never runs again stays mixed, and so does one whose later version has lost a file. The mark shows that.

## Test

`a_tree_that_was_left_between_two_versions_is_finished_though_the_next_never_comes` in `tests/cli/mirror_upkeep/carrying_on.rs`.
