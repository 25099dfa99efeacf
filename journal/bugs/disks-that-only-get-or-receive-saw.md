# A disk that only `get` or `receive` had seen was not missed

Area: publishing. State: fixed.

## Found by

An independent tester of publishing. The manual gave the second case as a limit.

## How it showed

A fetched folder's first `share` deleted the files of a disk that was away. A frame was confirmed into a bare mount point, and left the share once the disk hid it.

## Cause

Only a publication noted mounts, and a new mount was no reason for doubt.

## Fix

`get` and `receive` record the mounts too. A file that a new mount hides is no deletion. See [a folder's disks and users](../a-folders-disks-and-users.md).

## Test

`writes::disks::get_records_the_disks_that_it_fills` and `writes::disks::an_empty_disk_that_share_or_receive_saw_takes_no_delivery_while_it_is_away` and `writes::disks::a_delivery_that_a_new_disk_hides_is_not_deleted` in `tests/cli`.
