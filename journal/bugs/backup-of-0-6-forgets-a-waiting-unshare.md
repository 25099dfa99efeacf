# After a restore from a backup of release 0.6, a mirror keeps an unshared copy

Area: restore. State: fixed.

## Found by

It was in the known issues, with no script.

## How it showed

A mirror is off during an `unshare` and the next backup, both by release 0.6. After a restore by this release, a repeated `unshare` exits with 0, and the mirror keeps every file. It cannot serve them.

## Cause

That release's backup dropped the appointments of an ended share.

## Fix

A peer [reports a store that the restored group has never used](../stores-outside-a-home.md#a-store-belongs-to-one-group-for-good). `unshare` names it and exits with 6, and deletes nothing on a guess. A peer that is off shows once it starts, in `mirror list SHARE` or a repeated `unshare`.

## Tried before

One was built and taken back.

The backup's audit trail still has the rows of appointments. In the attempt, a restore from format 7 appointed again each mirror of an ended share that the trail showed appointed and not dismissed. It took 25 lines. The script then passed 3 of 3, and a dismissed mirror kept its copy.

Two neighbouring cases still kept the copy after an `unshare` that exited with 0:

- The mirror was a former publisher, which has no row of an appointment. Its row of a publication could stand in; that was not built.
- The mirror was appointed before an earlier restore. A restore drops the appointments of untrusted devices and writes no row for them, so earlier rows prove nothing.

Nothing was seen to become worse. It was taken back because it mends only a part, and lets a guess from the trail delete what may be a last copy. Having `unshare` ask every peer [failed too](restore-forgets-a-waiting-unshare.md).

## Test

`an_unshare_fails_while_a_store_from_before_the_restore_remains` in `tests/cli/restore/rehearsals.rs`.
