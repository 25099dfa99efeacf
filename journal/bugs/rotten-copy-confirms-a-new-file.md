# A rotten copy was confirmed as a new file

Area: mirrors. State: fixed.

## Found by

[A trial of the store by hash](../trying-the-store.md). Release 0.5 did not have this bug.

## How it showed

A mirror's file rotted, with its size and time unchanged. The owner then published the same bytes under another name, and `share --wait` exited with 0.
With the publisher off, the new file could not be read. Deleting the folder, as the manual allows after exit 0, would have lost it.

## Cause

Any object with the right hash in its name and an unchanged stamp counted. Release 0.5 ended with a good copy for each new name.

## Fix

A copy is read before it counts for a path that the last completed version does not have with those bytes. One that the process has hashed since is not read again.
The attempt and the answer to `share --path --wait` both call `Mirrored::reread_reused`. The price is that a renamed folder is read once.

Hashing only when the tree makes a twin was considered. It misses a rename and `cp -p`, which make a hard link.

## Test

`a_rotten_copy_does_not_stand_in_for_a_new_file_with_its_bytes` in `tests/cli/mirror_upkeep/earlier_versions.rs`.
