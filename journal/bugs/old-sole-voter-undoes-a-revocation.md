# An old copy of a sole voter undoes a revocation in a group of three

Area: grantors. State: fixed.

## Found by

An independent tester of the fixes to links, restores and grantors.

## How it showed

A group shrinks to one grantor and grows to three again, and that grantor is put back from a copy of the time when it was alone. It leads a group of one. A peer and a reader that were off since then use a capability whose `revoke --wait` had exited with 0.

That breaks B1. docs/grantors.md says that no revocation is undone with one old disk in a group of 3, and that a grantor with no proof that knows no running member waits for its founder. An administrator's `status` does exit with 6. Release 0.6 has it too.

## Cause

With no proof a grantor waits for every member that it knows, and this one knows only itself. [It takes no introduction](old-sole-voter-joins-with-its-own-entries.md), so it stays a rival. Devices that saw no later entry cannot tell.

## Fix

A log whose latest membership has one voter is never adopted. That grantor waits for `--vouch`, or for its founder's `grantor add`. [The decision](../a-sole-voter-waits.md) has the options and the searches.

The cost is a person after each reboot of a group of one.

## Test

`crates/grantor/tests/group/sole_voter.rs`, `tests/cli/rival_groups.rs`, and the searches that start from one founder in `testing/state-search/tests/recovery.rs`.
