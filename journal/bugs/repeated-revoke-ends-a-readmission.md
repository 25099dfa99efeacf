# A repeated `revoke LEAF` shuts out a member that was admitted again

Area: people. State: open.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

A member's leaf is revoked, and it is taken out and put back. The team's grant is renewed. A repeat of the old `revoke` now ends the member's new leaf, which it does not do without the renewal.

In release 0.6 too: no.

## Cause

C11, "safe to repeat". `later_pools_of` lets any old leaf id stand for later leaves, also one that was revoked before the renewal. docs/capabilities.md can be read as allowing that. 3 of 3. Not in 29f9abc1.

## Fix

None has been tried.

## Test

`scripts/known-bugs/operator/repeated-revoke-ends-a-readmission.py` is expected to fail.
