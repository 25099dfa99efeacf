# The trail of a capability stops at its renewal

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

`audit ID` of a renewed capability ends with its revocation, and counts no read of its replacement, which `revoke ID` does end. `audit --device` has both.

## Cause

The search follows parents, and a replacement is no child.

## Fix

The search takes in the replacements. Where the ledger has forgotten a renewal, as after a restore, the two rows that its command wrote link them.

## Test

`a_trail_follows_renewals_even_after_a_restore_has_forgotten_them` in the ledger's `trail.rs`.
