# An upgrade just after a restore lost the versions between the backup and the newest

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A group was restored under release 0.4, and upgraded while its mirror still waited with two later versions. `share` and `prune` then deleted the first of them.

## Cause

Release 0.4 listed only a mirror's newest version as unknown. The store was not compared again, as the group had not changed.

## Fix

A home that lists any unknown version has its store compared once. If release 0.4 had already emptied that list, nothing tells those versions from ones that have expired.

## Test

`tests/cli/restore/later_work.rs`, `it_keeps_them_too_on_a_mirror_that_release_0_4_has_moved_to_the_restored_group`.
