# A mirror refused its own old tree behind a link

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

Under release 0.4 a mirror had published and pruned, which left only `newest` in its store. `HOME/mirrors` was a link. After the upgrade it copied nothing, and said that `newest` was not its own.

## Cause

Nothing tells that folder from [a user's](unshare-deletes-folder-behind-link.md).

## Fix

If nothing but a tree is in the store's folder, the mirror renames it to `newest set aside TIME`, logs that, and goes on. Beside any other name it still refuses.

## Tried and dropped

These were weighed, and not built. The home has no record of that tree, as the prune deleted it. Copying with no tree would leave an old version where the manual sends those who take a share over.

## Cost and limits

The old tree stays until its user deletes it, also after `unshare`. A user's folder `newest` that lies alone in a folder with the share's name is renamed too.

## Test

`a_lone_tree_behind_a_link_is_set_aside_and_the_mirror_goes_on` in `tests/cli/mirror_upkeep/own_stores.rs`.
