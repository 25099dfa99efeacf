# After a restore, `unshare` succeeds and leaves a mirror's copy

Area: restore. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror is off during an `unshare` and the next backup. After a restore it starts, and a repeated `unshare` exits 0 with no note. The mirror keeps every file, and `mirror list` shows nothing.

## Cause

A backup dropped the mirrors of an ended share, so that none would delete what might have been shared again since.

## Fix

The appointments stay, but the request to delete does not. The mirror keeps its copy and says so, until the owner repeats the `unshare`. A backup file of an earlier release [still lacks those appointments](backup-of-0-6-forgets-a-waiting-unshare.md).

The first attempt left the ledger alone, and had `unshare` ask every peer for a copy. It passed for an administrator and failed the tester's script: a plain owner cannot see a peer that serves none of its shares.

## Test

`a_mirror_that_missed_an_unshare_deletes_its_copy_only_when_that_is_repeated` in `tests/cli/restore/going_on.rs`.
