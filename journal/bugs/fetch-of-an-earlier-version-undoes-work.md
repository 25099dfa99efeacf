# A fetch of an earlier version undoes the folder's work unasked

Area: publishing. State: fixed.

## Found by

An independent tester of [the fix for files that are fetched back](fetched-back-file-is-not-published.md). No release has it.

## How it showed

- A job fetches its shot, retakes or deletes a frame, and shares it. Its next task empties the folder, and fetches the same pinned version. `share --path` published the old frame again, with exit 0 and no word.
- An owner deletes a private file from its copy, and later repeats its first `get` in the hope of catching up. The next `share` gave the file back to every reader.

Release 0.7 called both folders behind.

## Cause

Every fetch that went back in time counted as the user's change. But the same command serves to restore a file, to begin a task and to catch up.

## Fix

- A job's record notes the folder's own take beside the fetched one. While the share has the former and the folder the latter, `share` holds that path and exits with 2. What a job had only fetched is simply replaced, so tasks may be given versions in any order.
- An owner's `get` of an earlier version into a main folder is refused if it would bring back a deleted file, and neither the capability nor `--path` names any path. It asks before the first byte, so no watch can get ahead of it.

A mere holder is not told which version it has, so its `get` into a main folder still counts as the user's copying. So does an owner's `get` under a capability for one shot, which is the manual's way to put that shot back.

## Test

`a_jobs_next_task_does_not_undo_its_last_by_fetching_the_same_version`, `a_job_may_be_given_versions_in_any_order` and `a_whole_earlier_version_brings_back_no_deleted_file_unless_that_is_named`, in `tests/cli/publishing/putting_back.rs`.
