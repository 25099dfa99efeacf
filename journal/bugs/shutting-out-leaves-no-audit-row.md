# Shutting out leaves no audit row

Area: access. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

`revoke --holder` shuts a member out of an unused team grant. The receipt says 0, and the audit has no row.

## Cause

`ledger/team_leaves.rs` `bar_from_pools`.

## Fix

`shut_out` adds a row of that name wherever no leaf's revocation tells of the ending. The receipt of `revoke` counts each such grant as one capability.

## Test

`shutting_a_member_out_of_a_grant_that_it_never_used_is_counted_and_recorded_once`, in the ledger's `trail.rs`.
