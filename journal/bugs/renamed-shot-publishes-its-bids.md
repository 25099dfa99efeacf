# A shot's new name publishes what was excluded in it

Area: publishing. State: open.

## Found by

An independent tester of the earlier leads.

## How it shows

`/sh010/bids` is excluded, and an artist renames `sh010`. A watch publishes the bids at once.

## Cause

Excludes go by name.

## Fix

A version that adds files of a folder which it deletes shows that folder's new name. What it adds there, and the excludes leave out under the old name, is withheld like a file behind a link.

Remembering each excluded file's inode was weighed. It would need a walk through all that is excluded, such as caches, and would also stop the rename by which a writer finishes its file.

The manual states what is left: a folder with no unchanged published file, a `--path` without the old name, and a copy.

## Test

`what_is_left_out_stays_out_when_a_folder_above_it_is_renamed` in `tests/cli/excludes.rs`, and the table in `crates/publishing/src/renamed_folders.rs`.

`scripts/known-bugs/sharing/copied-shot-publishes-its-bids.py` shows a case that remains, and is expected to fail.
