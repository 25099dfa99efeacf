# After a restore, `get --delete` deleted another share's files

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A folder held the copy of a share that was made after the backup. A new share got its number, and was fetched into the same folder. The first share's files were deleted, with exit 0.

## Cause

The record of what `get` wrote was filed by the share's number, which a restored group gives out again.

## Fix

It is filed by the number and the group that gave it out ([the rule](../restores.md)).

## Test

`tests/cli/restore/identity.rs`, `a_copy_keeps_a_lost_shares_files_and_still_knows_those_of_a_restored_share`.
