# After a backup is put back, a `share --path` lets the next `share` delete later work

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A backup with no record is put back, which removes a later file. The owner shares some other file with `--path`. The next whole `share` deletes the mirrored file unasked, and exits with 0.

docs/publishing.md says that the lost files of a folder that has lost its record stay until the owner answers.

In release 0.6 too: yes.

## Cause

The first run writes the rebuilt record for the whole folder, but raises doubts only in its own scope. `has_lost_record` is false from then on.

## Fix

A `--path` that finds no record or no untouched file, and files missing outside it, records the version's number. A later loss of a file from before then is in doubt, until the folder is shared whole.

## Test

`a_run_of_one_path_does_not_vouch_for_the_losses_of_another` in `tests/cli/slips_and_twins.rs`.
