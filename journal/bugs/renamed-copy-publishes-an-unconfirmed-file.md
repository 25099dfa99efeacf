# An owner can publish a revoked writer's unconfirmed file unawares

Area: writes. State: open.

## Found by

A reading of the code, when [a moved folder](renamed-folder-publishes-a-revoked-retake.md) was mended.

## How it showed

A receiver is killed between a file's rename and its version. The owner copies that file to another name. After `revoke --wait`, `share` publishes the copy.

`share --allow-revert --delete-unseen` over a lost receiver's version also keeps an unconfirmed new file.

## Cause

The copy has only its bytes in common with the delivery. In the second case, only the lost version could say whether the file was confirmed.

## Fix

The search by inode and time was the attempt, and finds a moved file. One by bytes was weighed, and not built: it cannot tell the copy from an owner's equal file, such as a black frame, and would take that out of the folder. In the second case, taking the file back would drop confirmed frames from the share. Start the receiver before you work in its folder.

## Test

`scripts/known-bugs/writes/renamed-copy-publishes-an-unconfirmed-file.py` is expected to fail.
