# A rehearsed restore makes the real group refuse the folder's edits

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

An owner rehearses a restore in a copy of its home, up to the `share` of step 6. The real group's next `share` exits 2, and says that the folder's own edit "would undo changes".

## Cause

A folder had one record for a share's name. The rehearsal wrote it for its own group, and the real group took those rows for unsure.

## Fix

A record is copied aside before another group writes it, and put back when its own group returns. Nothing tells a rehearsal from a restore, so each real restore leaves one unused record in `.countdown`.

## Test

`a_rehearsal_leaves_the_folder_fit_for_the_real_group` in `tests/cli/restore/going_on.rs`.
