# A fetched copy's old deletion undoes a file's return

## Found by

Seed 0 of the random show of folders, in two of four runs. In the others a killed `share` had got far enough to give the path a number.

## How it showed

A copy that `get` made lost a file, was backed up, and was shared. The main folder put the file back. Sharing the backup deleted it again, with exit 0. A copy made with `cp -a` is refused.

## Cause

`get` records no version's number. So that such a copy may delete a file that was once put back, a fetched path counts as having seen every replacement, also those that came after the fetch.

## Fix

None yet. `get` knows the number under a following capability, and an owner knows it for the newest version. It should record that.

## Test

`scripts/known-bugs/sharing/fetched-copy-deletes-again.py`.
