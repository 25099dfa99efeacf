# Two mirrors used one folder as their store

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

Two homes had `mirrors` linked to one disk. Each mirror took the other's work for its own, and both counted as copies. One with fewer paths cut the other's tree down to those.

## Cause

A store did not say whose it was.

## Fix

The first mirror [leaves its key there](../whose-folder-it-is.md). Another device deletes nothing in that folder, and as a mirror it refuses and names the mark.

A tester of this fix linked two shares of one mirror to one folder, and a `prune` of one deleted the other's files. The mark now names the share too. The same tester showed that `unshare` removed the emptied folder that such a link led to, which now stays.

## Cost and limits

A new device that takes over a lost one's disk is refused until that mark is deleted. At first a mark with another inode number was taken for a copy's. A tester showed that a second mirror then took the store after exFAT was mounted again.
Now [the key decides](../wanted-versions.md#whose-store-it-is), and only a copy in the device's own home needs no such step.

## Test

`a_device_leaves_alone_another_mirrors_store_but_may_begin_with_a_copy_of_it` and `a_folder_that_a_link_leads_to_takes_one_share_and_outlasts_it` in `tests/cli/mirror_upkeep/own_stores.rs`. `a_store_whose_inodes_have_changed_is_its_keepers_until_the_mark_is_deleted` there has the second case.
