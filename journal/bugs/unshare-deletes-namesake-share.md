# On a disk that ignores case, two shares had one store

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

`reel` and `Reel` were mirrored to exFAT. `unshare Reel` emptied the store of both.

## Cause

A store was found by the share's name, and the disk took either spelling.

## Fix

If a store's folder is listed under another spelling, and the home knows such a namesake, the mirror copies and deletes nothing of that share, and says why. The first fix refused any other spelling, and so stopped a store in a folder that its user had made.

## Tried and dropped

Refusing the second name would not help groups that have both.

## Cost and limits

Such a disk can mirror only the first of the two.

## Test

`a_mirror_gives_no_share_the_store_of_one_whose_name_differs_only_in_case` in `tests/cli/copies/disks.rs`.
