# Folder that is behind cannot fetch

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

`share` says that the folder is behind, and `publishing.md` says to run `get --delete`. That exits 2, as the folder has just published.

## Cause

`src/commands/get.rs`, `refuse_shared_folder`. This comes from reading the code.

## Fix

A single `get --delete` of the newest version may go into a folder whose record shows that it is behind. It still spares the user's work, and the files of granted versions.

## Test

`a_copy_that_share_calls_behind_can_fetch_what_it_lacks` in `tests/cli/fetched_copies.rs`.
