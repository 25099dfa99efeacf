# Under a locked top folder, the deletion of another user's file is not published

Area: publishing. State: fixed.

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

The notes go if the lead deletes the very folder that has them. We first held that to have no fix, as the lead's disk then looks as it does after a job's frames from another folder. But the artist's device knows which folder it published from.

So before it publishes, that device also gives the group a trace of each new file, hashed with the folder's identity. A `share` that is behind at files which it never had asks for those traces. It keeps each file that has one, publishes the rest, and exits with 2 until `--delete-unseen` or `get` settles it.

| Not taken | Why |
|---|---|
| Delete such a file without a question | The artist may have shared a read-only copy, which has the same record |
| Ask whenever a deleted folder stays for unseen files | A sole owner with a farm would be asked, and a shot that the lead never shared would be missed |
| One trace for each folder | Nothing would end the question for a job's later frames there |
| Ask the artist's device | It may be off |

It needs no new message. A folder that is behind at unseen files makes one more query, and more only if such a user has ever published from it. That user's new files count towards its 65,536 traces.

## Test

`tests/cli/publishing/locked_records.rs`. `the_lead_is_asked_about_a_file_that_was_deleted_along_with_the_notes` has both answers, and the same device's frame from another folder, which raises no question.
