# After a restore, what an absent owner withdrew or excluded can get out

Area: restore. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

An owner withdraws or excludes a file after the backup, while the other devices are off, and then stays off. A reader gets the file in three cases:

- A copy of it is put into a folder that has all of the backup's version, and is shared with `--allow-exposure`.
- The share was made after the backup, and another owner shares a folder that has the file.
- A writer delivers the excluded name, once the absent device is no owner.

## Cause

Only the lost grantors and the absent device ever knew of the change.

## Fix

None was built, as no running device can tell these histories from ones in which the owner changed nothing. The only safe answer is to refuse every new name until that owner returns. For a former owner that is never, and refusing so was itself a bug in deliveries. A share that the backup lacks has no list of owners to wait for.

The first `share` now [waits for every owner that the backup knows](../taking-up-later-versions.md), so the first case needs `--without`, which says what it gives up. The script keeps the other two: a later share has no owners to wait for, and a removed owner is waited for only if there is a later version to take up.

A backup after the change closes all three, as the script's control shows.

## Why the rest has no fix

No bit on any running device depends on whether the absent owner excluded that name. So a rule must treat both histories alike. To refuse in both stops every new name in a share that was made after the backup, and every delivery after an owner has left, with no device that could ever lift it.

## A second reading

Agreed. [The snapshot's fix](snapshot-answers-for-a-later-exclude.md) doubts a known owner. Here the group has no name to doubt: the share looks like any new one, and a removed owner can never answer.

## Test

`scripts/known-bugs/operator/absent-owner-loses-its-say.py` is expected to fail.
