# After a restore, an old copy brings back a deleted file

Area: restore. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

After the backup, Ben adds `fees.pdf` and deletes it again. His machine and the grantors are lost. After the restore, the main folder shares a new plate, with `--allow-exposure` as it is told. An old copy of Ben's folder, with no record, is then shared whole. It publishes `fees.pdf`, with exit 0. The manual names two ways for such a file to come back, `--path` and a copy into a current folder, and this is neither.

## Cause

It was not traced. Until `--allow-exposure` has been given once, the question about excludes stops it. Release 0.7 does the same.

## Fix

None has been tried yet. The rule that a fix must keep:

> After a restore, a deletion that the group no longer knows is unknown, and never "no".

## Test

`scripts/known-bugs/restores/old-copy-brings-back-a-file-after-a-restore.py` is expected to fail.
