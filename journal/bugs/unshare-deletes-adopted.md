# `unshare` deleted a folder that another share had adopted

Area: pruning. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A share got a new name, and its mirror adopted the tree of the old one. `unshare` of the old name deleted those files, while `mirror list` still said `complete`.

## Cause

`mirror adopt` accepted a folder inside the mirror's own store, and the sweep knew nothing of other shares.

## Fix

`Replicator::adopt` refuses such a folder, and names `cp -al` as the way. For homes where it was already done, the sweep passes over every adopted folder.

## Test

`a_folder_that_a_mirror_has_adopted_is_a_copy_but_its_own_store_cannot_be_adopted` and `unshare_leaves_a_folder_in_its_store_that_an_earlier_release_let_another_share_adopt` in `tests/cli/pruning/last_copies.rs`.
