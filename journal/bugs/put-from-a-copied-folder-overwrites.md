# `put --replace` from a `cp -r` of a fetched folder overwrote a colleague's work

Area: writes. State: open.

## Found by

An independent tester who followed the known issues' leads.

## How it shows

An artist copies her fetched folder, edits an old file there and puts it. A colleague's later work is replaced, with exit 0.

## Cause

The record is in the home, under the folder's path, so the copy had none.

## Fix

Under an edit capability, a folder that has no record takes its bases from the device's record that has had the most of its files, with the same bytes at the same paths. That only turns a silent overwrite into a question. It is not done under a plain write capability, where a deterministic render may equal fetched frames.

The other record is only read. So a second edit of one file from the copied folder conflicts with the first, and needs `--allow-revert`. What remains is a copy on another device, one in which every file has changed, and one whose original has since fetched the colleague's work. A marker inside the folder would not travel with one shot.

## Test

`editing::putting::a_copy_of_a_fetched_folder_has_that_ones_bases`.

`scripts/known-bugs/writes/put-from-a-copied-folder-overwrites.py` shows a case that remains, and is expected to fail.
