# With one grantor paused, a revoked following gateway served for 4.5 s

Area: network. State: fixed.

## Found by

An independent tester of the connectors.

## How it showed

23 of 96 gateways served cached bytes for 2.8 to 4.5 s after the other two grantors had acknowledged the revocation.

## Cause

A following capability only listened, and its link pinged every 5 s.

## Fix

The feed of versions asks once a second, so the link has work and leaves a silent grantor at once: see [silence is not news](../silence-is-not-news.md).

## Test

`a_follower_that_is_told_nothing_still_learns_of_its_revocation` in `crates/client/tests/client/revoked.rs`.
