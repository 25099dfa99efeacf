# What a job had added under release 0.4 was dropped after the upgrade

Area: publishing. State: fixed.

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

## A job's deletion

A file that a job deleted under 0.4 used to return with the main folder. `share` now refuses a new file where no record shows whether it was withdrawn.
`a_file_that_a_job_deleted_under_release_0_4_stays_deleted` in `crates/content/tests/content/publishing.rs` checks that. The real program refused it too, with and without a `prune`, in homes of release 0.5 whose `bases` were erased. Release 0.4 itself was not run.
