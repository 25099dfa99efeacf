# A copy of the main folder dropped a job's shot

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of the last mends, as a lead.

## How it showed

A sole owner shared its main folder, and added a shot from a job's folder with `--path`. It copied the main folder with `cp -a` and shared the copy. That exited 0, and the new version lacked the shot.
The main folder itself was refused, as [it should be](path-from-wrong-folder-deletes.md). Release 0.4 drops the shot from either.

## Cause

A folder that was never shared got the device's base, and so counted as having had the job's shot. It kept that base after a first `--path`, so a later whole `share` dropped the shot too.

## Fix

The bases now note what was really read from each folder, and what only jobs have published. At a path that was never read from it, a folder may replace a job's work only with [a new take](../bases.md#a-jobs-work).

The cost: while a job's work has not been shared from a whole folder, a copy must be shared once before that work is edited in it. A new folder is refused a take with fewer files, unless it names the very paths of a job. It is also refused a take that is older than the job's.
While there is such work, a job's `share` also lists its paths in the newest version.

At first anything that the main folder did not have counted as a take. An independent tester of the fix showed that an older copy of the project then undid the job with `--path`: `job_folders::nor_does_an_older_copy_pass_for_a_new_take`.

That tester also showed two older holes. A job that made a share's first version passed for the main folder, so the real one dropped its shot. And an empty folder that took a job's name deleted its shot.
The tests are `the_main_folder_does_not_drop_the_shot_that_a_share_began_with` and `a_folder_that_takes_a_jobs_name_needs_a_take_to_replace_its_shot`. The cost: a copy of a folder that was only ever shared with `--path` must be shared once before files are deleted in it.

## Test

`job_folders::a_copy_of_the_main_folder_does_not_undo_a_job` in `tests/cli`. Two more tests there have what must still pass. `random_show::sole_owner` demands each such refusal, and allows no other.
