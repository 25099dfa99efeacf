# After a prune and a restore, the mirror's tree cannot be shared as advised

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A share is pruned after the backup, and the grantors and its server are lost. Sharing a copy of the mirror's `newest` with `--allow-revert`, as docs/backups.md and `mirror list` say, exits 6 with "try again". The error's other advice, `--delete-unseen`, can then need `--allow-exposure` too.

## Cause

`share` had to list the backup's newest version, which the prune had deleted everywhere. With nothing listed, every name also counted as new, and so as perhaps excluded.

## Fix

If a full mirror answers that it holds later work, and the version still cannot be listed, `--allow-revert` gives it up. The mirror sets aside whatever the folder lacks. Names are not in doubt if they are just those of the later work on every peer that has any, unless an owner has yet to hand in its excludes. The request `Upkeep::LaterNames` compares a hash of them. Without the option, the error names the mirror's tree.

## Test

`a_mirrors_tree_is_shared_though_the_backups_version_was_pruned` in `tests/cli/restore/going_on.rs`.
