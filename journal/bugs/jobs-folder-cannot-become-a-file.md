# A job cannot replace its own subfolder with a link or a file

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job of a mirrored share replaces its folder `latest` with a link to a new folder. `share` publishes nothing, and exits with 2. It says that the folder would undo changes in the newest version, though nobody else has published there.

docs/publishing.md says that new work is always published. `--allow-shrink` helps, but the error does not name it, and `--keep-deleted` fails alike.

In release 0.6 too: no.

## Cause

The new name counts as an addition, so `spare` keeps the files below it. The rule then finds a file and a folder at one path, and reports a conflict.

## Fix

None has been tried.

## Test

`scripts/known-bugs/writes/jobs-folder-cannot-become-a-file.py` is expected to fail.
