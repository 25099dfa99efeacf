# A slate in the next task deletes the last task's frames

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A task's frames include several copies of one slate, made with `cp -p`. The folder is emptied, and the next task has that slate once, and fewer new frames than there were copies. `share --path` deletes the first task's mirrored frames, the rendered ones too, and exits with 0.

It breaks S26, and the table in docs/publishing.md, as the job adds files under that `--path`.

In release 0.6 too: yes. The build before 5d67ea47 keeps the frames.

## Cause

`Tally::of` compares sets of contents. One surviving file makes each lost file with its bytes count as `same`, and with its date as a rename. Those renames then cancel the new names in `has_addition`. Without equal dates, as with black frames or empty `.done` files, the same count turns the table's first row into a doubt, and the next task exits with 2.

## Fix

Each new name stands for only one lost file with its bytes.

## Test

`in_a_jobs_folder_that_adds_files` in `tests/cli/slips_and_twins.rs`.
