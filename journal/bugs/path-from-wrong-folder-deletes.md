# A folder deleted from the share a path that it never had

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of the clients.

## How it showed

`share show/sh01 --path sh01` deleted that shot. So did a plain `share` of the main folder, for a shot that a job had added from its own. Both exited 0.

## Cause

A device that published the newest version may go on from it in any folder, so whatever that folder lacked counted as deleted.

## Fix

A `--path` that is missing is refused if the device published it from another folder, and it is still there or this folder was never shared. A folder that was only ever shared in part is a job's.
Its versions [overtake](../bases.md#whose-base) the other folders, which then go by their own bases. Only jobs' folders for the very same paths may take turns.

The cost: a sole owner is refused in those two cases, and needs `--allow-revert` if it meant them.

## Test

`reverts::a_path_is_not_deleted_because_the_wrong_folder_lacks_it` and `the_main_folder_does_not_drop_what_a_job_has_added` in `tests/cli`, and `a_jobs_work_also_outlasts_a_main_folder_that_began_with_paths_or_with_release_0_4`.

## Tried and dropped

Refusing every deletion of a file that is still in the folder it came from was considered. A sole owner could not copy a project, delete a file and go on.

At first a job overtook only folders that were shared whole. An independent tester of the fixes showed that a main folder that began with `--path` then lost the job's shot,
where [a wrong refusal](first-path-refuses-copy.md) had protected it before. So did a sole owner's folder of release 0.4, and a range of frames passed the check of missing paths.

Another tester showed that a job's folder of release 0.4 was taken for a whole one for good. Where a version of that release came from several folders, none now counts as whole: `reverts::a_jobs_folder_of_release_0_4_is_still_a_jobs_afterwards`.

## Mended later

[A copy of the main folder](copied-main-folder-drops-job.md) and [an upgrade from 0.4](job-before-upgrade-dropped.md) still lost a job's shot, and the fix [refused a retake](worker-cannot-retake-a-shot.md).
