# After a restore, `serve` published a version of which it had only a part

Area: restore. State: fixed.

The fix below was replaced: [`serve` no longer confirms a share](../confirming-a-restore.md).

## Found by

An independent tester of the operator's tools.

## How it showed

After the backup a second owner was added and published, and the first mirrored only some of that. After the restore the first one's `serve` made it the newest version. `grant` exited 0, and `get` exited 6.

## Cause

`serve` took the records of a version for its files.

## Fix

It confirms a version later than the backup's only if its record has a copy of every file. Otherwise the share waits for a `share`.

## Test

`serve_confirms_no_later_version_that_it_mirrored` in `tests/cli/restore/later_work.rs`.
