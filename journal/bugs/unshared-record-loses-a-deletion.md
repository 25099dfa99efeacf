# Under a locked top folder, the deletion of another user's file is not published

Area: publishing. State: open.

## Found by

An independent tester of the fixes to deliveries.

## How it showed

The group may write only below the top folder, and the lead makes the first `share` with the umask 022. An artist shares a new file, and the lead deletes it. The lead's `share` says that the folder is behind, and exits with 0. The file stays in the share until the artist shares again.

## Cause

The artist cannot write in `.countdown`, so its record is in its home, which the lead cannot read.

## Fix

[A fix](locked-top-folder-loses-a-deletion.md) mended the umask 002. Letting the group write the record under the umask 022 was not built: users who may only read the folder could then damage it. A record for each user in a folder that the user may write has not been tried.

## Test

`scripts/known-bugs/writes/unshared-record-loses-a-deletion.py` is expected to fail.
