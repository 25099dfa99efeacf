# A task's second `share --path` deletes the last task's frames

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job shares each pass with a `share --path` of its own. Its folder is wholly emptied, and the next task has no frames for the second pass. That pass's `share` deletes the last task's mirrored frames, and exits with 0.

It breaks S26. The folder kept no file, so this is not [the known trim](scratch-folder-passes-for-a-trim.md). An emptied main folder does the same at a whole `share` that follows one with `--path`.

In release 0.6 too: yes.

## Cause

The first run sees that the folder was emptied, but spares only its own scope. In the second run, `sparing_fates` counts the new task's frames as kept and untouched.

## Fix

A `--path` that finds no record or no untouched file, and files missing outside it, records the version's number. A later loss of a file from before then is in doubt, until the folder is shared whole.

## Test

`a_run_of_one_path_does_not_vouch_for_the_losses_of_another` in `tests/cli/slips_and_twins.rs`.
