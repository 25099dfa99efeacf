# Two mirrors used one folder as their store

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

A new device that takes over a lost one's disk is refused until that mark is deleted. A copy of a store needs no such step. The guard is blind where two machines see different inode numbers for one folder, as over sshfs, and after exFAT is mounted again. A tester showed that the second mirror then takes the store, and the first is refused. That stays open: such a store looks just like a copy, which must be accepted.

## Test

`a_device_leaves_alone_another_mirrors_store_but_may_begin_with_a_copy_of_it` and `a_folder_that_a_link_leads_to_takes_one_share_and_outlasts_it` in `tests/cli/mirror_upkeep/own_stores.rs`. `scripts/known-bugs/sharing/second-mirror-takes-remounted-store.py` is the expected failure.
