# exFAT took no delivery, and sshfs failed each first one

Area: writes. State: fixed.

## Found by

An independent tester of outside tools and disks.

## How it showed

`put` exited with 6: "permission denied" on exFAT, and "changed at the receiver" on sshfs.

## Cause

The receiver assumed that a disk with only plain renames has hard links, and that a file keeps its inode.

## Fix

Without links it renames plainly, and first copies a file that it replaces. A save by the owner in that very instant can then be lost. A file is also known by its size and time.

## Test

`writes::faults::a_disk_with_only_plain_renames_takes_a_take_and_its_retake` in `tests/cli`. No test mounts sshfs. `writes::turns::neither_a_share_nor_a_restart_publishes_what_a_killed_receiver_had_not_committed` has a file with a new inode.
