# `get` failed in a sandbox without `/proc`

Area: get. State: fixed.

## Found by

An independent tester of the fixes to reading.

## How it showed

It exited 1 with "No such file or directory". The fix for [hang-ups](hang-up-forfeits.md) had brought this.

## Cause

Whether SIGHUP is ignored is read from `/proc`, and a failure to read it ended the command.

## Fix

Where that cannot be read, SIGHUP is left as it is.

## Test

`tests/cli/outputs.rs`, `get_works_in_a_sandbox_that_has_no_proc_and_mount_says_that_it_needs_one`.
