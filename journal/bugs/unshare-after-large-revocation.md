# After a large revocation, `unshare` said that live capabilities name the share

Area: pruning. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

`unshare` exited 2 straight after `revoke --share --wait` of 10,000 grants. A later try worked.

## Cause

A large revocation is in force at once, and marks its records in slices. The count of live grants falls only as they are marked.

## Fix

That refusal waits for the sweeps that began before it, as a refusal for want of units does. `prune` and `versions` still count such grants for that moment, which errs towards keeping a version.

## Test

`an_unshare_waits_for_a_revocation_that_is_being_swept` in `crates/ledger/tests/ledger/endings/reports.rs`.
