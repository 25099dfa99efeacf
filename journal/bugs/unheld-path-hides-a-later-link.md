# `revoke --path` skips a link that is named after a path that no peer holds

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

Only a partial mirror still has a pinned version. `revoke --share` names a path that this mirror lacks, and a link that it has. The command exits with 0, and the grant of the link's target in that version stays live.

That breaks C27: docs/capabilities.md says that each grant is revoked that is pinned to an earlier version and covers what the path led to there. With the link alone, the grant is revoked. It showed in 3 of 3 runs.

In release 0.6 too: yes, as that follows no link in an earlier version.

## Cause

`targets_unless_gone` in `src/commands/spelling.rs` leaves its loop at the first item that is `NotHere`, and takes the whole version for gone. A partial mirror says that of single paths, so the items that sort later are never looked up.

## Fix

In a version that has a mirror, every path is looked up. The targets that were found are revoked even if another look-up fails.

## Test

`a_path_that_a_partial_mirror_lacks_hides_no_other_link_of_its_version` in `tests/cli/receipts/paths.rs`.
