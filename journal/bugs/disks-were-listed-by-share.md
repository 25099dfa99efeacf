# One folder's disks were forgotten by, or held against, another folder

Area: publishing. State: fixed.

## Found by

Independent testers of publishing and of writes.

## How it showed

After a second folder was shared from the device, a missing render disk passed for a deletion, and `put` confirmed files into its bare mount point. A job's `share --path`, or a delivery, was refused for a disk of another folder. A disk with no files yet was forgotten by any `share`.

## Cause

The home had one list of mounts for each share, and dropped an entry unless half of its files were lost.

## Fix

Each folder's record lists its disks, and only `--allow-shrink` forgets one. See [a folder's disks and users](../a-folders-disks-and-users.md).

## Test

`writes::disks::nothing_but_allow_shrink_makes_a_folder_forget_its_disk` and `writes::disks::a_disk_is_missed_by_another_device_a_copy_and_a_folder_that_lost_its_record` in `tests/cli`.
