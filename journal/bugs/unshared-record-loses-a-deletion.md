# Under a locked top folder, the deletion of another user's file is not published

Area: publishing. State: open.

## Found by

An independent tester of the fixes to deliveries.

## How it showed

The group may write only below the top folder, and the lead makes the first `share` with the umask 022. An artist shares a new file, and the lead deletes it. The lead's `share` says that the folder is behind, and exits with 0. The file stays in the share until the artist shares again.

## Cause

The artist cannot write in `.countdown`, so its record is in its home, which the lead cannot read.

## Earlier attempts

[A fix](locked-top-folder-loses-a-deletion.md) mended the umask 002. Letting the group write the record under the umask 022 was not built: users who may only read the folder could then damage it. A record for each user in a folder that the user may write has not been tried.

## Fix

A user whose record goes to its home also notes each change that it publishes, in `.countdown/SHARE by others` in the highest folder above the path that it may write. Where the share differs from both the folder and its record, `share` looks for such notes above that path. It takes one that is later than its own row, and has just what the share has. That costs one look for each folder in which it is behind.

The plan moved the whole record there. A user may have several such folders, and every run would have had to find them before its scan.

**Left:** the lead deletes the very folder that has the notes. That is the same evidence as a job's frames from another folder, which must stay.

## Why the rest has no fix

Once the folder with the notes is gone, the lead's disk has no trace that the artist's file was ever in it. The same record and share result if a job published that file from another machine, and there deleting it would lose the only copy of work that the lead never saw. `share` keeps the file, names it as one that the folder is behind at, and `--delete-unseen` deletes it.

## A second reading

Not agreed. The lead's disk cannot tell the two histories apart, but the artist's device knows which folder it published from. A version could carry that folder's identity, or `share` could ask the publisher. It was not built.

## Test

`tests/cli/publishing/locked_records.rs`. `scripts/known-bugs/writes/unshared-record-loses-a-deletion.py` now deletes the whole shot, and is expected to fail.
