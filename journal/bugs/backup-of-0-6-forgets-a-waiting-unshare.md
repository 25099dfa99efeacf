# After a restore from a backup of release 0.6, a mirror keeps an unshared copy

Area: restore. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

A mirror is off during an `unshare` and the next backup, both by release 0.6. After a restore by this release, a repeated `unshare` exits with 0, and the mirror keeps every file. It cannot serve them.

## Cause

That release's backup dropped the appointments of an ended share.

## Fix

None. The file lacks the fact, and the restored group cannot tell this mirror from one that was dismissed, whose copy must stay. Having `unshare` ask every peer [was tried and failed](restore-forgets-a-waiting-unshare.md). Make a new backup after the upgrade, or delete `HOME/mirrors/SHARE` on that peer.

## Test

`scripts/known-bugs/operator/backup-of-0-6-forgets-a-waiting-unshare.py` is expected to fail, and did with release 0.6. It is skipped unless `OLD_PROGRAM` is set.
