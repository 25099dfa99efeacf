# A repeated `revoke LEAF` shuts out a member that was admitted again

Area: people. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

A member's leaf is revoked, and it is taken out and put back. The team's grant is renewed. A repeat of the old `revoke` now ends the member's new leaf, which it does not do without the renewal.

In release 0.6 too: no.

## Cause

C11, "safe to repeat". `later_pools_of` lets any old leaf id stand for later leaves, also one that was revoked before the renewal. docs/capabilities.md can be read as allowing that. 3 of 3. Not in 29f9abc1.

## Fix

The ledger records the audit row at which each device was last put in a team. A leaf from before that row stands for no later one.

Asking whether the old leaf was live at the renewal was considered, and not built. It misses the order renew, revoke, take out, put back, and the old grant's record may have been collected.

## Test

`a_members_old_leaf_stands_for_none_that_it_drew_after_it_was_admitted_again` in the ledger's `endings/renewals.rs` renews at each of the four places.
