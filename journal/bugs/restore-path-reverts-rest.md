# After a restore, `share --path` put all other folders back as the backup had them

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The owner with all the latest files ran `share --path sh010` first. New grants read old bytes in `sh020`, and the share counted as confirmed.

## Cause

`--path` builds on the ledger's newest version, which after a restore may be long outdated.

## Fix

It exits 2 until the share is confirmed, also under a watch. `--allow-revert` is the way through for a share of which nobody has a whole folder.

## Test

`tests/cli/restore/later_work.rs`, `part_of_a_folder_is_not_published_on_a_version_that_may_be_outdated`.
