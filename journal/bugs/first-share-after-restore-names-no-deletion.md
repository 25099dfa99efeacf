# The first `share` after a restore deletes files with no word

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

Two of a folder's eight files are missing, as after a partial copy from tape. The first `share` after a restore takes them out of the share, exits 0 and names nothing.

## Cause

`Comparison::start` treated a folder whose record equals the backup's version, or a later one, as if the share had no version. Every file was an addition, and none a removal.

## Fix

The folder is compared with the version that its record equals. See [going on after a restore](../going-on-after-a-restore.md).

## Test

`the_first_share_names_what_it_deletes` in `tests/cli/restore/going_on.rs`.
