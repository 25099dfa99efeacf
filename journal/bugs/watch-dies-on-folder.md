# A link at an empty folder ended the watch

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

The watch exited 2, and `get --delete` brought no other file.

## Cause

Only folders with something in them were checked.

## Fix

All are. A watch ends at bad input only if it has no destination.

## Test

`tests/cli/copies/trouble.rs`: `a_watch_outlasts_a_link_at_an_empty_folder_and_sees_an_edit_that_keeps_size_and_time`.
