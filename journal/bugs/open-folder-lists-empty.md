# An open folder listed as empty after a new version

Area: mount. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A program held a folder of a following mount open, the owner renamed or deleted it, and the listing was empty with no error. The tester's script was lost, so this is the case that was reproduced from its summary.

## Cause

A listing that starts uses the newest version, and got ENOENT. The C library takes that for the end of a deleted folder.

## Fix

An open folder remembers the last version that had it, and is listed there if the newest has none. Opening a folder confirms it as opening a file does, so a name that the kernel still keeps gives ENOENT and no empty folder. A listing never fails with ENOENT.

## Test

`mount::names::an_open_folder_that_a_version_takes_away_keeps_its_names` in `tests/cli`.
