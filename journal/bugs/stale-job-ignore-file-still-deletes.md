# Stale job ignore file still deletes

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing. Release 0.6 has it too.

## How it showed

A job's old ignore file deletes a confirmed movie outside its `--path`, if the share's file was deleted or lists itself. So does `--path r --allow-revert` with any stale text. It names the movie and exits 0.

## Cause

`conflicts_with` finds no row and no shared file, and so no conflict. `may_revert` skips the check even where `--path` leaves the file out. This comes from reading the code.

## Fix

The text that a job's folder came with never comes into force, even if the share has none. If a job changes its text later, and its `--path` leaves the file out, it is refused where that would take out a file that it lacks. `--allow-revert` no longer skips that check.

## Test

`a_jobs_old_ignore_file_takes_nothing_of_others_out_of_the_share` in `tests/cli/job_folders.rs`.
