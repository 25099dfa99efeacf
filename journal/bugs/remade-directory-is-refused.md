# A build that makes its directory again is refused

Area: publishing. State: open.

## Found by

Independent testers of the known bugs and of the fixes to publishing. Release 0.6 has it too.

## How it showed

A build deletes the shared directory, and makes it again with a changed file. `share` exits with 2 until `--allow-revert`. So it does if a build removes the record, and brings back bytes or a file that an earlier build dropped. If a new directory only lacks a file, `share` keeps that, says that the folder is behind, and exits with 0.

## Cause

The record went with the directory, so the folder is new.

## Fix

Two were built and taken back. Counting a similar directory as a rebuild [let the next camera card replace the last](other-folder-at-same-path-replaces-work.md). Letting a rebuild go back [let a backup undo a fix](plain-copy-of-backup-undoes-a-fix.md). Each pair has the same events, so one of the two must be refused. A build that spares `.countdown` is not.

## Test

`scripts/known-bugs/writes/remade-directory-is-refused.py` is expected to fail.
