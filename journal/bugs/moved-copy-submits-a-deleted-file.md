# A moved copy submits a file that a colleague has deleted

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

An artist renames her copy, and a colleague deletes a file. Her `get --delete` leaves that file without a word, and her next `submit` brings it back, with exit 0.

## Cause

`submit` finds a moved copy's record by the folder's identity, but `get` begins an empty one under the new path. That one then wins. A file that the share no longer has is in neither its marks nor its index, so it counts as new. Each file that the share has changed counts as new too, and stops both commands.

## A way to mend it

`get` could carry the record over, where `recorded_folder` finds one. This was not tried.

## Test

`scripts/known-bugs/writes/moved-copy-submits-a-deleted-file.py` is expected to fail.
