# An export takes a mirror's new version for a sign of a backup

Area: mirrors. State: fixed.

## Found by

The fault audit, in two of the first ten rounds that judged the exit codes of its exports.

## How it showed

`mirror export` beside a busy mirror exits with 2, and says that the store and the home have different newest versions. Nothing is lost, and a repeat or `--version` works.

## Cause

The mirror records a version in its store, and then makes it the store's newest. In between, the store looks as if the share had gone back while the home is from a backup. This comes from reading the code.

## Fix

There were two races. We first blamed only the order in which the export reads the home and the store. "Export beside a mirror that is taking a new version" changed that, the audit failed in the same way, and it was taken back.

Now the mirror notes in its store which version is to follow which, before it records that. An export whose home has just that version goes on. It also goes on if the home's newest version has changed since its first look, as a backup's does not.

To write the pointer first was not built. After a crash in between, a store without its home would go by dates, and could export the wrong version silently.

## Test

`a_mirror_that_has_stopped_amid_taking_a_version_exports_that` in `tests/cli/mirror_upkeep/exports.rs`. The fault audit's `exports_work` no longer excuses the message, and is the only check of the second race.
