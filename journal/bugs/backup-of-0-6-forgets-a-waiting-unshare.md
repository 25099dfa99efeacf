# After a restore from a backup of release 0.6, a mirror keeps an unshared copy

Area: restore. State: open.

## Found by

It was in the known issues, with no script.

## How it showed

A mirror is off during an `unshare` and the next backup, both by release 0.6. After a restore by this release, a repeated `unshare` exits with 0, and the mirror keeps every file. It cannot serve them.

## Cause

That release's backup dropped the appointments of an ended share.

## Fix

None. One was built and taken back.

The backup's audit trail still has the rows of appointments. In the attempt, a restore from format 7 appointed again each mirror of an ended share that the trail showed appointed and not dismissed. It took 25 lines. The script then passed 3 of 3, and a dismissed mirror kept its copy.

Two neighbouring cases still kept the copy after an `unshare` that exited with 0:

- The mirror was a former publisher, which has no row of an appointment. Its row of a publication could stand in; that was not built.
- The mirror was appointed before an earlier restore. A restore drops the appointments of untrusted devices and writes no row for them, so earlier rows prove nothing.

Nothing was seen to become worse. It was taken back because it mends only a part, and lets a guess from the trail delete what may be a last copy. Having `unshare` ask every peer [failed too](restore-forgets-a-waiting-unshare.md).

Make a new backup after the upgrade, or delete `HOME/mirrors/SHARE` on that peer.

## Test

`scripts/known-bugs/operator/backup-of-0-6-forgets-a-waiting-unshare.py` is expected to fail, and did with release 0.6. It is skipped unless `OLD_PROGRAM` is set.
