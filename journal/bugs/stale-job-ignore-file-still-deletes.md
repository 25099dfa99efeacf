# Stale job ignore file still deletes

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing. Release 0.6 has it too.

## How it showed

A job's old ignore file deletes a confirmed movie outside its `--path`, if the share's file was deleted or lists itself. So does `--path r --allow-revert` with any stale text. It names the movie and exits 0.

## Cause

`conflicts_with` finds no row and no shared file, and so no conflict. `may_revert` skips the check even where `--path` leaves the file out. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/publishing/stale-job-ignore-file-still-deletes.py` shows it.
