# An absent mirror kept an unshared copy, and nothing said so

## Found by

An independent tester of the operator's tools.

## How it showed

`unshare` said that the mirror would free its disk when it started. The name was shared again first. The mirror kept its files, and was in no list.

## Cause

Sharing again dismisses the mirrors, and a dismissed mirror deletes nothing.

## Fix

That `share` names each such mirror, and says what to delete.

## Tried and dropped

Keeping the mirror appointed would give it the new files unasked. Having it delete later has no check left, as the publisher has moved on, and those may be the last copy.

## Cost and limits

It is still open: the files stay until the mirror's user deletes them. `scripts/known-bugs/sharing/absent-mirror-never-unshares.py` is its expected failure.

## Test

`sharing_again_names_a_mirror_that_will_not_delete_the_unshared_copy_after_all` in `tests/cli/pruning/last_copies.rs`.
