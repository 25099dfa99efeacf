# A random history charged a member's leaf for its team's units

Area: testing. State: fixed.

## Found by

CI, in one run of `histories::nor_does_one_with_a_team`.

## How it showed

A member delegated a unit, the delegate read, and the member's leaf was renewed. The test required the new id's count to be lower by that read.

## Cause

The test was wrong. A member's leaf has no count of its own, and since format 8 what it delegates comes from the team's count. The ledger charged the team.

## Fix

The check leaves out the reads under a member's delegations. The team's count is still held to promise 3, with those reads in it.

## Test

`a_members_leaf_is_renewed_after_a_read_under_its_delegation` in `crates/ledger/tests/ledger/histories` failed with the old check.
