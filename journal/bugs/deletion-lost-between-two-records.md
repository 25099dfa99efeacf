# A deletion was lost between two records of one folder

Area: publishing. State: fixed.

## Found by

An independent tester who ran a studio with several Unix users.

## How it showed

An artist published a bid and deleted it. The server, which may only read the folder, called the folder behind and exited with 0. A vendor still read the bid.

## Cause

The server kept a record in its home, and never looked at the folder's own again.

## Fix

The home's record takes in the folder's whenever that has changed, path by path. See [a folder's disks and users](../a-folders-disks-and-users.md).

## Test

`writes::users::a_user_who_only_reads_the_folder_publishes_the_deletion_of_what_either_user_shared` in `tests/cli`.
