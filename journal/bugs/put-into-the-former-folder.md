# A `put` was confirmed into a folder that no longer received

Area: writes. State: fixed.

## Found by

An independent tester of writes.

## How it showed

After `receive --folder NEW` had returned, a `put` under way exited with 0. Its file was in the old folder, which the owner then deleted. After `receive --stop`, such a `put` was told to use another name.

## Cause

The folder was chosen once, when the writer connected.

## Fix

The folder and the paths are checked again in the turn, before the rename. The writer is told that the receiver is elsewhere, and dials again. See [a folder's turn](../a-folders-turn.md).

## Test

`writes::turns::a_put_that_is_under_way_follows_receive_to_a_new_folder_or_ends_with_it` in `tests/cli`.
