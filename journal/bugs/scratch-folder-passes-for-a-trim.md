# A scratch folder's emptying can pass for deletions

Area: publishing. State: open.

## Found by

The authors of the rules for emptied folders. Release 0.6 has it too.

## How it showed

Without `--keep-deleted`, `share` deletes and names a scratch folder's mirrored frames in two cases:

- The folder keeps at least as many files as it loses, one of them untouched. It was once shared whole, or else its task added no file.
- A watch with no `--path` sees the frames go, or the watch of a main folder's path sees a slow emptying.

## Cause

These are the same events as an owner's plain deletions.

## Fix

A rule by file types kept some of these frames, but [also kept deleted files](deleted-file-with-a-digit-stays.md). [The present rule](../emptied-folders-ask.md) asks in the neighbouring cases. To ask in these would refuse every deletion from a mirrored share. Mirrors keep the frames until a prune.

## Test

`scripts/known-bugs/writes/scratch-folder-passes-for-a-trim.py` is expected to fail.
