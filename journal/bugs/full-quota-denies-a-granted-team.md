# Full quota denies a granted team

Area: counts. State: fixed.

## Found by

An independent tester of counts and revocation.

## How it showed

A team has a live grant. Later grants fill the publisher's quota. A member's first read then exits 4. docs/operating.md has the quota refuse only grants and delegations.

## Cause

`ledger/src/membership/teams.rs`, `draw`, charges the leaf when it is drawn.

## Fix

No quota refuses a member's leaf while that member has fewer than 1,024 in force. Nobody else can use up that room.

With no bound, one publisher could have its quota times a team's size. Charging every member's leaf at the grant would refuse grants for devices that never read.

## Test

`a_full_quota_refuses_no_renewal_and_no_first_read_within_the_members_own_bound`, in the ledger's `teams/leaves.rs`.
