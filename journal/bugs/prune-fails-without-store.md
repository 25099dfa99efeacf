# `prune` and `unshare` failed over what was no part of the share

Area: pruning. State: fixed.

## Found by

An independent tester of the fixes to stores.

## How it showed

With the disk of `HOME/mirrors` away, both exited 1 for the device's own share, which had no store. They also failed beside an unreadable `lost+found` in a store that had a disk of its own.

## Cause

The gate took every share to have a store on the absent disk. Each walk through a store took all in it for the mirror's.

## Fix

`disks.json` lists the shares that had stores when the disk was last there, and only those wait for it. A mirror [looks only at what it has made](unshare-deletes-folder-behind-link.md).

## Cost and limits

A home that has never seen the disk under this release still refuses for every share.

## Test

`a_share_that_has_no_store_is_freed_while_the_disk_of_the_stores_is_away` and `a_store_on_a_disk_of_its_own_is_freed_beside_a_folder_that_only_root_may_read` in `tests/cli/pruning/last_copies.rs`.
