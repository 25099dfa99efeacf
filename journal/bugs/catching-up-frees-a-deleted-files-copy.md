# Catching up frees the copy of a deleted file

Area: publishing. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

Ann deletes `bid.pdf` from the share. Ben's folder still has it, and he has made `bid copy.pdf`. He catches up with `get --delete`, as the manual advises, and shares. The deleted bytes are published, with exit 0. `share` is to need `--allow-revert` for a file that another folder has deleted, even under another name.

## Cause

From reading release 0.8. `set_held_files_aside` in `crates/publishing/src/sharing/proposal/holding.rs` needs the deleted file's row, which `get` removes. It is what [an earlier fix](catching-up-publishes-a-held-copy.md) left.

## Fix

None has been tried yet. The rule that a fix must keep:

> A deleted file's bytes come back under another name only with `--allow-revert`.

## Test

`scripts/known-bugs/sharing/catching-up-frees-a-deleted-files-copy.py` is expected to fail.
