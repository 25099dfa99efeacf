# `revoke --path` of a link that no peer holds leaves its target's grant

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

Only a partial mirror still has a pinned version, and it has a link's target but not the link. `revoke --share --path` of the link exits with 0, and the holder goes on reading that target. `access` does not list the holder either.

That breaks C14 and C27: the grant must be revoked, or the command must exit with 6 if no peer can look the link up. It showed in 3 of 3 runs, and once with the missing link in the middle of a chain.

In release 0.6 too: yes, as that follows no link in an earlier version.

## Cause

`targets_unless_gone` in `src/commands/spelling.rs` takes `NotHere` for one path as proof that every peer lacks the version. The mirror has the whole manifest, but answers only for its own paths.

## Fix

A version that has a mirror is not gone. If no peer can look a path up in it, the command exits with 6, and says how to find the capabilities that pin it. It does so until they are revoked. The grant itself is not revoked, since nothing shows where the link led.

With a partial mirror and a serving publisher, revocations of other paths still passed: after 20 versions, a prune, a restart and a second owner. Asking a mirror for its manifest was not built, as it needs a new request.

## Test

`a_revocation_by_a_link_that_a_partial_mirror_lacks_fails_until_that_version_is_not_pinned` in `tests/cli/receipts/paths.rs`.
