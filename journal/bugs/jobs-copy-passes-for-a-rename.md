# On a disk without times of birth, a job's copy passes for a rename

Area: publishing. State: fixed.

## Found by

An independent tester of [a job's deletions](../a-job-states-its-deletions.md). No release has it.

## How it showed

A scratch folder on ramfs is emptied, and the next task copies in a file with an earlier frame's bytes and date. `share` deleted that frame's name without asking about it. Release 0.7 asked.

## Cause

Where no time of birth could tell a copy from a rename, it counted as a rename.

## Fix

There it must have the inode of a lost file. So on such a disk a job is asked about the rename of a file that it has only fetched, or last shared under release 0.7, and about any rename if inode numbers do not last.

## Test

`on_a_disk_without_times_of_birth_a_jobs_copy_is_no_rename`, in `tests/cli/job_folders.rs`.
