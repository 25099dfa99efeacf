# An owner can publish a revoked writer's unconfirmed file unawares

Area: writes. State: fixed.

## Found by

A reading of the code, when [a moved folder](renamed-folder-publishes-a-revoked-retake.md) was mended.

## How it showed

A receiver is killed between a file's rename and its version. The owner copies that file to another name. After `revoke --wait`, `share` publishes the copy.

`share --allow-revert --delete-unseen` over a lost receiver's version also keeps an unconfirmed new file.

## Cause

The copy has only its bytes in common with the delivery. In the second case, only the lost version could say whether the file was confirmed.

## Fix

A file has a hidden name until [the commit](../whole-deliveries.md), and no `share` takes such a name. So there is nothing to copy or to keep.

The earlier attempt was a search by inode and time, which finds only a moved file. One by bytes was weighed, and not built: it cannot tell the copy from an owner's equal file, such as a black frame. Both limits still hold for what a killed receiver of release 0.7 has left.

## Test

`no_move_or_copy_publishes_a_file_that_was_never_committed` and `a_backup_that_replaces_a_lost_version_has_all_of_a_delivery_or_none` in `tests/cli/writes/leftovers.rs`.
