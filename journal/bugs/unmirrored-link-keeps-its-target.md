# `revoke --path` of a link that no peer holds leaves its target's grant

Area: access. State: open.

## Found by

An independent tester of the core.

## How it showed

Only a partial mirror still has a pinned version, and it has a link's target but not the link. `revoke --share --path` of the link exits with 0, and the holder goes on reading that target. `access` does not list the holder either.

That breaks C14 and C27: the grant must be revoked, or the command must exit with 6 if no peer can look the link up. It showed in 3 of 3 runs, and once with the missing link in the middle of a chain.

In release 0.6 too: yes, as that follows no link in an earlier version.

## Cause

`targets_unless_gone` in `src/commands/spelling.rs` takes `NotHere` for one path as proof that every peer lacks the version. The mirror has the whole manifest, but answers only for its own paths.

## Fix

None yet. The version is gone only if no peer holds any of it. Otherwise ask a mirror's manifest, or exit with 6 and name the grants that stay.

## Test

`scripts/known-bugs/grantors/unmirrored-link-keeps-its-target.py`.
