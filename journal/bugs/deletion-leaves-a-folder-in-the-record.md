# A delivered deletion records a folder that the receiver lacks

Area: writes. State: fixed.

## Found by

[Random histories](../exact-bases.md#what-random-histories-found), seed 290.

## How it showed

A second owner shares a new folder, and an artist deletes its last file. The receiver's folder never had either. Its next `share` deletes the empty folder from the share, with exit 0 and no word. Until then, a `submit` of a file in that folder's place exits with 2. No file is lost, and a folder that still has one stays.

## Cause

The delivery's overlay shows the missing folders above each of its paths as yet to be made, so the record gets them. A write then makes them on the disk. The deletion of a file that is not there has no step, and makes none. So the owner seems to have deleted them.

## Fix

If the share has the deleted path and the disk lacks its folder, the deletion gets a step that makes the folders above it, after the commit. It gets none if the same delivery deletes or replaces one of them. No other step is a deletion with nothing to replace, so the log needs no new field.

Two narrow cases are left, both seen only by reading. A disk that refuses the folder behaves as before, since an error would hold up the deletion for ever. After a kill the folders are made but not recorded, so an empty one can come back if another owner deletes it before the receiver's next `share`.

## Weighed and dropped

To make the folder while catching up would leave it as the owner's new work if the delivery is then refused.

## Test

`a_deletion_in_another_owners_new_folder_leaves_that_folder_shared` in `tests/cli/writes/behind.rs`.
