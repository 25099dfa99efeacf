# After a restore, a team's devices outlasted its removal

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A vendor's team left after the backup, so the restore did not trust it. `remove --team` then exited 0 "with 0 devices". Its devices stayed members and could publish, and their past reads left the team in `usage --by-team`.

## Cause

The restore took untrusted members out of their teams, and kept no trace of that.

## Fix

Such a member is suspended: it stays in the team, with none of the team's rights, until an administrator adds it again. See [one list of rights](../one-list-of-rights.md).

## Test

`a_member_that_a_restore_does_not_trust_goes_with_its_team_and_draws_only_once_added_again` in `crates/ledger/tests/ledger/teams/admitting.rs`.
