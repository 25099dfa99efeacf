# A job's `.countdownignore` that loses a line exposes files unasked

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job's `.countdownignore` keeps a key out of its first `share --path`. When that line is lost, the next `share` publishes the key, with no note and no `--allow-exposure`.

In release 0.6 too: no.

## Cause

S7. `has_own_text` never puts a job's first text in force, and an outdated text is not kept among the `former` ones. 2 of 2 runs. 29f9abc1 does not have it.

## Fix

The folder's record keeps each of its own texts that has kept a file out. What one lists, and the share lacks, is withheld until `--allow-exposure`. Putting the text in force was not built, as that would take other folders' files out of the share.

## Test

`what_a_jobs_own_ignore_file_kept_out_stays_out_when_its_line_is_lost` in `tests/cli/job_folders.rs`.
