# An export takes a mirror's new version for a sign of a backup

Area: mirrors. State: open.

## Found by

The fault audit, in two of the first ten rounds that judged the exit codes of its exports.

## How it showed

`mirror export` beside a busy mirror exits with 2, and says that the store and the home have different newest versions. Nothing is lost, and a repeat or `--version` works.

## Cause

The mirror records a version in its store, and then makes it the store's newest. In between, the store looks as if the share had gone back while the home is from a backup. This comes from reading the code.

## Earlier attempts

We first blamed the order in which the export reads the home and the store. "Export beside a mirror that is taking a new version" changed that, and the audit failed in the same way. It was taken back.

To write the pointer first was not built. After a crash in between, a store without its home would go by dates, and could export the wrong version silently. A mark in the store of the version that is being added should work.

## Test

`scripts/known-bugs/operator/export-takes-a-new-version-for-a-backup.py` leaves a store as it is between the two writes, and is expected to fail. The audit's `exports_work` excuses this one message, from a mirror that may be behind.
