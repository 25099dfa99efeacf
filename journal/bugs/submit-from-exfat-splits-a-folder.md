# `submit` from exFAT splits a folder by case, and makes files executable

Area: writes. State: fixed.

## Found by

Two independent testers, from outside and of the earlier leads.

## How it shows

An artist on exFAT renames `Tex` to `tex`, and saves a file there. `submit` gives the share both folders, and no such disk can fetch it again. Each new or renamed file is published as executable.

## Cause

Old files were matched without regard to case, but new ones were named as the disk spells them. A new file had the disk's bit, which exFAT makes up.

## Fix

On a disk that ignores case, each name that the copy knows keeps the share's case. So a rename that changes only the case is not submitted. Where such a disk also keeps no modes, a new file is not executable, and a renamed one keeps its bit. The test for modes alone would not do, as it takes in sshfs, whose bits are true.

A `put` of a folder that was never fetched still sends the disk's bit.

## Test

`a_submit_from_exfat_splits_no_folder_by_case_and_changes_no_mode` in `tests/cli/copies/disks.rs`.
