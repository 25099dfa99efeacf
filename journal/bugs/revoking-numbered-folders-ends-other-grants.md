# `revoke --path` of numbered folders also revokes what their links lead to

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

An owner revokes the shots `sh###@10-20x10`, one of which has a symbolic link to the assets. Every grant of the assets is revoked too, and that cannot be undone. Naming `sh010` and `sh020` one by one spares them.

docs/capabilities.md says that a sequence can name folders, and that links inside a named folder are not followed (C27, D38). It showed in 3 of 3 runs. With a link to the top of the share, every grant of the share ended.

In release 0.6 too: yes.

## Cause

`linked_frames` in `src/commands/link_targets.rs` wants the frames that are links themselves, but takes every link that their scope covers, at any depth.

## Fix

Only the links in the sequence's own folder are followed.

## Test

`a_revocation_of_frames_follows_a_link_above_them_and_none_inside_them` in `tests/cli/receipts/paths.rs`.
