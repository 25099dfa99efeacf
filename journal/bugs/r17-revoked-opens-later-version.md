# A revoked capability opened a later version

## Found by

An independent tester of the known issues.

## How it showed

A sibling on the same device read a version that was published 5 s after the revocation. `fixed()` of the revoked capability then gave that version. Its reads stayed refused.

## Cause

The feed took the newest version that the device had used, also after it had heard of its revocation.

## Fix

A revoked feed no longer looks there. It hears of the revocation within about a second.

That left a new handle, which began as if it were live and took a sibling's version at once. The fault audit showed it 51 times in one run, once [its excuse had a bound](../eased-and-unexplained.md).
The answer that gives a handle its first version now says whether the capability is revoked.

## Test

`a_revoked_follower_opens_no_version_that_its_device_uses_later` in `crates/client/tests/client/revoked.rs`. `following::a_revoked_capability_that_is_taken_up_anew_opens_no_later_version` in `tests/cli`.
