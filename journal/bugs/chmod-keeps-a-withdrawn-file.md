# After a `chmod`, a job's deletion is not published

Area: publishing. State: fixed.

## Found by

An independent tester of publishing. No release had it.

## How it shows

After `chmod -R` or `cp -al`, a job's folder counted as emptied, so a file that it had deleted stayed readable.

## Cause

Only the stamp could show that a job's file was untouched, and both commands change it. The date is not enough, since each task may copy in a scene file with the same date.

## Fix

A file with the same date is untouched if it was born before the folder's record, or no later than that date. The bug remains on a disk with no times of birth, and if every file was copied in with its date after the first `share`.

## Test

In `tests/cli`: `job_folders::new_modes_or_hard_links_do_not_empty_a_jobs_folder`.
