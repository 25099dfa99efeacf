# `mirror allow --bytes` blocked a copy that fitted

Area: mirrors. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A mirror that was killed inside a file of 300 MiB could never finish it under a limit of 400. `prune` did not help.

## Cause

The partial file counted as used, and all of the file again as needed.

## Fix

A file needs only what its partial file has yet to take.

## Test

`a_file_that_was_cut_off_counts_once` in `tests/cli/mirror_upkeep/limits.rs`.
