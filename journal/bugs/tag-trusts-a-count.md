# `tag` succeeds although no mirror has the files

Area: mirrors. State: fixed.

## Found by

Independent testers of the operator's tools and of editing.

## How it shows

`tag` exits with 0, and the next save or prune destroys the tagged file. The only mirror that counted had other paths, had adopted the shared folder itself, or had a dead disk.

## Cause

It went by the ledger's count of the mirrors that had once reported their own paths of that version.

## Fix

It asks the mirrors for each file, as `--wait` does. See [Asking for a copy](../asking-for-a-copy.md).

## Test

The first three tests in `tests/cli/pruning/confirmed_copies.rs`.
