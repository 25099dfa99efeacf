# `unshare` deleted a user's folder that a mirror had taken for its store

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`HOME/mirrors` was a link to a large disk, which already had a folder with the share's name and other work in it. `unshare` exited 0, and all of that was gone.

## Cause

A mirror took everything in a store for its own. It would also have replaced a folder named `newest`, and have linked to the user's files.

## Fix

One function lists what a mirror has made in a store, and every deletion and walk goes by it. The tree's names count only in a store that has a version's folder or the mirror's mark. A mirror refuses to begin a store in which they are taken. Its working file, which took the place of a user's folder `draft`, now has a name of its own.

## Cost and limits

Release 0.4 could prune a former mirror's store down to its tree, and the first fix refused such a store. In the home itself it now counts as the mirror's. Behind a link or on a mount nothing tells it from a user's folder, so it is [set aside](old-tree-behind-link-refused.md). What a user puts inside `newest`, `twins` or a version's folder still goes.

## Test

`a_mirror_leaves_alone_what_its_user_has_in_the_folder_of_a_store` in `tests/cli/mirror_upkeep/own_stores.rs`.
