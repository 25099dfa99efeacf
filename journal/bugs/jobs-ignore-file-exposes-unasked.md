# A job's `.countdownignore` that loses a line exposes files unasked

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job's `.countdownignore` keeps a key out of its first `share --path`. When that line is lost, the next `share` publishes the key, with no note and no `--allow-exposure`.

In release 0.6 too: no.

## Cause

S7. `has_own_text` never puts a job's first text in force, and an outdated text is not kept among the `former` ones. 2 of 2 runs. 29f9abc1 does not have it.

## Fix

None has been tried.

## Test

`scripts/known-bugs/writes/jobs-ignore-file-exposes-unasked.py` is expected to fail.
