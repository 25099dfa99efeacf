# After a restore, `--skip-unshareable` deletes the file that it skips

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A lost server's replacement shares the surviving folder while one file is open for writing. `share --skip-unshareable` exits 0 and says "skipped", but the file leaves the share, though a mirror serves it.

## Cause

`Comparison::start` treated a folder whose record equals the backup's version, or a later one, as if the share had no version. The newest version was never listed, and a new home had no other from which to keep the file.

## Fix

A run that must keep a path, and lacks the folder's version, lists the backup's and keeps the file from there. See [going on after a restore](../going-on-after-a-restore.md).

## Test

`a_replacement_keeps_the_file_that_it_skips` in `tests/cli/restore/going_on.rs`.
