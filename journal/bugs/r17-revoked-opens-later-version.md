# A revoked capability opened a later version

## Found by

An independent tester of the known issues.

## How it showed

A sibling on the same device read a version that was published 5 s after the revocation. `fixed()` of the revoked capability then gave that version. Its reads stayed refused.

## Cause

The feed took the newest version that the device had used, also after it had heard of its revocation.

## Fix

A revoked feed no longer looks there. It hears of the revocation within about a second.

## Test

`a_revoked_follower_opens_no_version_that_its_device_uses_later` in `crates/client/tests/client/revoked.rs`.
