# A name from a Mac is taken for absent by the publisher and the receiver

Area: publishing. State: fixed.

## Found by

An independent tester of editing, whose random histories had accented names.

## How it shows

With one name in decomposed Unicode form on the owner's disk:

- `share` deletes the shot of a disk that is not mounted, and exits with 0.
- A watch publishes a withheld file once it is renamed, and `share` publishes an excluded file behind an absolute link.
- A job replaces a frame that the owner has put back.
- Every `put` to a mount point exits with 6.

A name that fits the disk as it was typed, and has over 255 bytes in composed form, is published and never gets its name.

## Cause

A share has each name in composed form. About thirty places joined such a path to the folder, and took the answer for the truth. The receiver did search, but failed where the composed name was too long.

## Fix

All go through [`Places`](../one-way-to-the-disk.md). Reading turned up more than the tester's scripts: the notes of other users, the search for a moved file's earlier hash, the test for an untouched file, the real name of a staged file, and the check of a pattern for links.

## Test

`tests/cli/publishing/accents.rs`, and the table of forms in `crates/content/src/places.rs`.
