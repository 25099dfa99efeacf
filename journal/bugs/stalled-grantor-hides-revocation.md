# A following mount on a grantor with a hung disk never heard of its revocation

Area: network. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

With one follower's disk frozen, 3 to 10 of 12 following mounts still read cached files 30 s after `revoke`, or showed an old version 30 s after `share`.

## Cause

A following capability only listened. Its grantor announced what it had applied, which was nothing, and answered pings.

## Fix

The feed of versions asks for its capability's status once a second: see [silence is not news](../silence-is-not-news.md).

## Test

`a_follower_that_is_told_nothing_still_learns_of_its_revocation` in `crates/client/tests/client/revoked.rs`.
