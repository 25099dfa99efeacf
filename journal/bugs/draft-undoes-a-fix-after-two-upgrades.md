# An old draft undoes a fix that release 0.6 fetched, once 0.7 has shared the folder

Area: publishing. State: fixed.

## Found by

What [the fix for records of release 0.6](draft-undoes-a-fix-that-0-6-fetched.md) left.

## How it showed

An owner's folder fetched another owner's fix under release 0.6, and was shared under 0.7. A draft from a backup is then put in the fix's place, with its old date. `share` exits with 0, and readers get the draft.

## Cause

Release 0.7 gave the record its own form, and left the rows as the folder's own work. Nothing tells them from rows that the folder did publish.

## Earlier attempts

See that fix. A plain `get` of the newest version into the folder marks the rows, and ends it. `get --delete`, which was advised, is refused unless the folder is behind.

## Two wrong guesses

We first held that release 0.7 had overwritten the fact. A second reading found it in the home's `cache/copies`, which a cleared cache would lose. Both had overlooked the row itself. It has the number of the version at which it was recorded, and the group knows who published that.

## Fix

The first `share` by release 0.8 marks a row of release 0.7 as fetched if another device is known to have published its version. The record's head then says that this was done. A sole owner's rows stay as they are.

That passed the bug's script, and would have missed most real folders: the group forgets a version's publisher at a prune. Marking those rows too would take the guard that a job's own work has against `get`. So they keep their standing, and the head notes the last such version. If the share has several owners, a draft that is older than a file from before then raises the question. As for records of 0.6, another folder of a sole owner counts as the folder itself.

The cost is one listing of the versions for each folder. And where there are several owners, putting back an older draft of one's own file needs `--allow-revert`, if that file was last published before the upgrade and its version is pruned.

## Test

`a_draft_does_not_replace_a_fix_that_0_6_fetched_into_a_folder_that_0_7_shared` in `tests/cli/upgraded_homes` starts from homes that the two releases recorded. So does `nor_once_the_group_has_forgotten_who_published_the_fix`. An edit there needs no option.
