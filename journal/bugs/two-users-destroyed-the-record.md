# Two Unix users destroyed a folder's record, or locked each other out of it

Area: publishing. State: fixed.

## Found by

An independent tester who ran a studio with several Unix users.

## How it showed

Two users who shared one folder at once soon had every `share` exit with 2, and about 50 of 60 puts beside an artist failed. One `share` under the umask 077 did the same. After a delivery, an artist's `rsync -a` of the show failed.

## Cause

The second user could not open the lock to write, and went on without it, so each swept away the other's new chunks. Files took the umask's modes, and the receiver's log was private.

## Fix

A record is never written without its lock, which may be opened only to read. All of `.countdown` takes the group and modes of its folder. See [a folder's disks and users](../a-folders-disks-and-users.md).

## Test

`writes::users::an_artist_with_a_strict_umask_publishes_beside_the_farm_and_can_back_the_folder_up` in `tests/cli`.
