# A renamed folder published a revoked writer's retake

Area: writes. State: fixed.

## Found by

An independent tester of the grantors under faults.

## How it showed

A receiver crashed in a retake, and the owner renamed that frame's folder. After `revoke --wait`, `share` published the retake, and `prune` deleted the only copy of the confirmed take. Moving the shared folder with `cp -r` did the same.

## Cause

Both the receiver and `share` looked only at the noted path, for the noted inode or time.

## Fix

`whereabouts.rs` finds a noted file for both. If the file has left its staging, the same bytes at its path count as it. Failing that, the folder is searched once for its inode, time and bytes. It is withheld and taken back where it is found. A file that was both copied and renamed is not found.

## Test

`tests/cli/writes/leftovers.rs`, `no_move_or_copy_publishes_a_file_that_was_never_committed`.
