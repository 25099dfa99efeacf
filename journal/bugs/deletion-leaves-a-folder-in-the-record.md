# A delivered deletion records a folder that the receiver lacks

Area: writes. State: open.

## Found by

[Random histories](../exact-bases.md#what-random-histories-found), seed 290.

## How it showed

A second owner shares a new folder, and an artist deletes its last file. The receiver's folder never had either. Its next `share` deletes the empty folder from the share, with exit 0 and no word. Until then, a `submit` of a file in that folder's place exits with 2. No file is lost, and a folder that still has one stays.

## Cause

The delivery's overlay shows the missing folders above each of its paths as yet to be made, so the record gets them. A write then makes them on the disk. The deletion of a file that is not there has no step, and makes none. So the owner seems to have deleted them.

## Earlier attempts

None was built. Such a deletion needs a step that makes its folder, unless the same delivery deletes or replaces that. To make the folder while catching up would leave it as the owner's new work if the delivery is then refused.

## Test

`scripts/known-bugs/writes/deletion-leaves-a-folder-in-the-record.py` is expected to fail.
