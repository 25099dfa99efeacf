# A home from a backup exports a version that was since undone

Area: mirrors. State: fixed.

## Found by

[An independent test of mirrors](../mirrors-under-test.md). It came with `mirror export`.

## How it showed

Version 2 has a bad file, and the mirror's home is backed up then. Version 3 puts the good file back, and so has the hash of version 1. With the old home and the present store, `mirror export` wrote version 2 and exited with 0.

## Cause

A home counted as the older only if it did not know the store's newest version.

## Fix

If the home and the store name different newest versions, and each has the other's, the export exits with 2 and names both for `--version`. A number in the home would have decided it, but a version that the device has itself published has none there.

## Test

`a_home_from_a_backup_does_not_export_a_version_that_was_since_undone` in `tests/cli/mirror_upkeep/exports.rs`. Its story showed the bug as a script.
