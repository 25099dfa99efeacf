# A late `prune` took the last version while an adopted disk was away

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A mirror missed a `prune`, its publisher was lost, and it started before its adopted folder was mounted. It deleted the only take that it had ever fetched.

## Cause

It kept the latest version that it saw whole. With the disk away it saw none, and kept none. One rotten file would have done the same.

## Fix

With no leave it keeps that version and all later ones. If it sees none whole, it deletes nothing.

## Test

`a_late_prune_keeps_a_version_whose_adopted_folder_is_away` in `tests/cli/pruning/last_copies.rs`.

## Cost

Partly copied versions stay until the newest is whole, another copy is confirmed, or `--last-copy` is given.
