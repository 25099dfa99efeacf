# A rebuild's second `share` exits with 0 and keeps removed files

Area: publishing. State: open.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A rebuild of a mirrored share exits with 2, as a removed file stays. The same command then exits with 0, and says that the folder is behind. The file is still served.

In release 0.6 too: no.

## Cause

docs/publishing.md, exit 2 for a rebuild. Spared rows become `Former`, which `may_be_a_rebuild` does not count. 2 of 2. Not in 29f9abc1.

## Fix

None has been tried.

## Test

`scripts/known-bugs/writes/repeated-rebuild-keeps-old-files.py` is expected to fail.
