# A fetched copy's old deletion undoes a file's return

Area: publishing. State: fixed.

## Found by

Seed 0 of the random show of folders, in two of four runs. In the others a killed `share` had got far enough to give the path a number.

## How it showed

A copy that `get` made lost a file, was backed up, and was shared. The main folder put the file back. Sharing the backup deleted it again, with exit 0. A copy made with `cp -a` is refused.

## Cause

`get` records no version's number. So that such a copy may delete a file that was once put back, a fetched path counts as having seen every replacement, also those that came after the fetch.

## Fix

`get` records the number, which it knows under a following capability, and on an owner's device for the newest version. So does a mirror. A path with no number has seen no replacement.
So a copy that a holder's pinned capability has updated needs `--allow-revert` to delete a file that was once put back.

## Test

`fetched_copies::a_fetched_copy_may_delete_a_file_that_was_put_back_only_if_it_fetched_that` in `tests/cli`.
