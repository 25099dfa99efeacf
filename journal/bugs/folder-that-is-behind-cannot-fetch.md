# Folder that is behind cannot fetch

Area: publishing. State: open.

## Found by

An independent tester of publishing.

## How it showed

`share` says that the folder is behind, and `publishing.md` says to run `get --delete`. That exits 2, as the folder has just published.

## Cause

`src/commands/get.rs`, `refuse_shared_folder`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/publishing/folder-that-is-behind-cannot-fetch.py` shows it.
