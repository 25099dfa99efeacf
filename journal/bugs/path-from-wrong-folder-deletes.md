# A folder deleted from the share a path that it never had

## Found by

An independent tester of the clients.

## How it showed

`share show/sh01 --path sh01` deleted that shot. So did a plain `share` of the main folder, for a shot that a job had added from its own. Both exited 0.

## Cause

A device that published the newest version may go on from it in any folder, so whatever that folder lacked counted as deleted.

## Fix

A `--path` that is missing is refused if the device published it from another folder, and it is still there or this folder was never shared. A folder that was only ever shared in part is a job's.
Its versions [overtake](../bases.md#whose-base) the other folders, which then go by their own bases. Only jobs' folders for the very same paths may take turns.

The cost: a sole owner is refused in those two cases, and needs `--allow-revert` if it meant them. A new copy of the project that is shared whole still replaces all of the device's own work.

## Test

`reverts::a_path_is_not_deleted_because_the_wrong_folder_lacks_it` and `the_main_folder_does_not_drop_what_a_job_has_added` in `tests/cli`, and `a_jobs_work_also_outlasts_a_main_folder_that_began_with_paths_or_with_release_0_4`.

## Tried and dropped

Refusing every deletion of a file that is still in the folder it came from was considered. A sole owner could not copy a project, delete a file and go on.

At first a job overtook only folders that were shared whole. An independent tester of the fixes showed that a main folder that began with `--path` then lost the job's shot,
where [a wrong refusal](first-path-refuses-copy.md) had protected it before. So did a sole owner's folder of release 0.4, and a range of frames passed the check of missing paths.

Another tester showed that a job's folder of release 0.4 was taken for a whole one for good. Where a version of that release came from several folders, none now counts as whole: `reverts::a_jobs_folder_of_release_0_4_is_still_a_jobs_afterwards`.

## Still open

What a sole owner's job added under 0.4 is dropped by the main folder's next whole `share`, as it was under 0.4. Keeping each folder to its own files would refuse a sole owner who had moved its project and then shared a path.
There was no time to tell the two apart. `sharing/job-before-upgrade-dropped` shows it.

The fix also refuses ordinary work, as an independent tester of the fixes found. A job's folder that is used again may not replace a shot that another job has published since, as it looks like a main folder that began with `--path`.
There was no time to mend that, and the loss that the fix ends is worse. `sharing/worker-cannot-retake-a-shot` shows it.
