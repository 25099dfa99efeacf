# What a job had added under release 0.4 was dropped after the upgrade

Area: publishing. State: limit.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of the fixes to publishing.

## How it showed

A sole owner's job added a shot with `--path` under release 0.4. After the upgrade a plain `share` of the main folder exited 0, and the new version lacked the shot.

## Cause

The upgrade [gave each folder its own files](stale-folder-first-after-upgrade.md) as its base. For a sole owner it then replaced them all with the device's.

## Fix

It no longer does. Where the last version of 0.4 came from several folders, any of them may be a job's, so all of it counts as [a job's work](../bases.md#a-jobs-work) for a folder that was moved or copied.

The cost falls only on such a version. A folder of 0.4 is refused a change to a file that was read from another, also a retake. One that was moved or copied must be shared once before it is edited.

## Test

`job_folders::what_a_job_published_with_release_0_4_is_not_undone` and `each_folder_of_release_0_4_goes_on_with_its_own_files` in `tests/cli`. The tester's script passes with release 0.4 itself.

## Tried and dropped

The other folders' files were first marked as never read, so that a job's folder could redo them. But the main folder cannot be told from a job's, and its edit of a stale frame then replaced the job's retake.

## Still open

A file that a job deleted under 0.4 returns with the main folder. That release kept only the last version, in which the name is absent just as a new file's is. Earlier versions may be pruned,
and going by dates would refuse every delivery that keeps its own. The manual states that as a limit.
