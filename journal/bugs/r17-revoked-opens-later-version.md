# A revoked capability opened a later version

Area: reading. State: fixed.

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

That made a capability go back, 9 times in the audit's seed 93. It had opened a sibling's version 129 before it heard of its revocation, and a new handle began at 128, the last that the group named for it.
Each capability now records the newest version that it has opened, in its client's memory and beside the device's record in `cache/newest`. A revoked one opens nothing older.
Until it hears of its revocation it can still open a sibling's version, of which peers give it no byte.

## Not taken

- Easing the audit's check. That was done at first, and undone.
- Asking the group before taking a sibling's version. Without a majority, a live capability cannot tell itself from a revoked one, so it would have to wait or go back. This was reasoned, not tried.

## Cost

A small write for each version that a capability opens. Each following capability that is used leaves a file of about one block, which nothing deletes.
A client with no cache folder remembers the 16,384 capabilities that it used last, and only while it runs.

## Test

`a_revoked_follower_opens_no_version_that_its_device_uses_later` in `crates/client/tests/client/revoked.rs`. `following::a_revoked_capability_that_is_taken_up_anew_opens_no_later_version` in `tests/cli`.

`a_revoked_follower_does_not_go_back_under_a_new_handle` and `a_revoked_follower_does_not_go_back_in_another_process`, in the first file, failed without the record.
The first test above let one id stand for both capabilities. Its sibling now has an id of its own, and its assertions are unchanged.
