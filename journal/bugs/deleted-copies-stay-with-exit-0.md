# A job's deleted copies stay in the share, with exit 0

Area: publishing. State: fixed.

## Found by

The author of [the fix that caused it](empty-marks-vouch-for-lost-frames.md). Release 0.6 deleted the files.

## How it showed

A job of a mirrored share has five equal files, deletes four, and adds a frame. `share --path` said that the folder was emptied, and exited with 0. The four were still served.

## Cause

An untouched file stands for only one lost copy. The other three counted as lost, so the job seemed to have gone on to its next task.

## Earlier attempts

None. A job whose equal `.done` marks go with its frames has the same events, so neither deleting nor keeping is right for both. `share` names the files, and `--delete-unseen --path FILE` deletes each.

5cdd703d made `share` ask where the first row of the manual's table fitted only because of lost copies. That was taken back. A doubt protects less than the first row, so [a link or a standing `--allow-shrink` deleted the last task's frames](link-deletes-marked-frames.md). A sound question needs a new kind of row in the record, and an answer other than `--allow-shrink`.

Counting those copies neither as lost nor as kept was worked through. It changes no earlier story, but a job that deletes two other files with its copies would still exit with 0.

## Fix

[A job states its deletions](../a-job-states-its-deletions.md). Nothing counts duplicates any more, and no lost file stays with exit 0 unless `--keep-deleted` says so. The answer is the new `--delete`, which no farm has as a standing option. A scratch folder without `--keep-deleted` now exits with 2.

## Test

"Four of five equal files go" in `tests/cli/slips_and_twins.rs`. The bug's script showed on release 0.7, and passed after the fix.
