# Renewal fails a waiting request

Area: people. State: fixed.

## Found by

An independent tester of the fixes to reading. Release 0.6 has it too.

## How it showed

A request for an overwritten file waits for the next version. The link is renewed meanwhile, and it gets 502.

## Cause

`Capability::after` waits on the old capability's feed, and gives the file's refusal when that ends. So `through_renewals` never sees `Revoked`.

## Fix

A revocation that ends the wait is the call's answer, so the portal repeats the call under the renewed capability.

## Test

`tests/cli/portal/endings.rs`, `a_request_that_waits_for_the_next_version_follows_a_renewal`.
