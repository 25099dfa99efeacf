# Lost file stops prune

Area: pruning. State: open.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

A file of the newest version is lost everywhere. `prune` refuses, and with `--last-copy` exits 6. Publish the file again, or delete it.

## Cause

It waits for a whole mirror. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/assorted/lost-file-stops-prune.py` shows it.
