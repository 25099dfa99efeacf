# Going back to an earlier release publishes excluded files

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A folder is excluded after the upgrade, and the group then goes back by the changelog's steps. The last step's `share` publishes that folder, with exit 0 and no note.

## Cause

The steps replace the ledger, the homes and `.countdown`, which are all that know the pattern, and leave the later files in the folder.

## Fix

The changelog's step now has the owner repeat later excludes, delete withdrawn files and keep `--path`. No code can enforce that, as the program that publishes is the earlier release.

## Test

`scripts/rehearse-upgrade` excludes a file after the upgrade, goes back by the new step, and checks that the file stays out.
