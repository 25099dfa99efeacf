# `submit` asks about a file that both the folder and the share have lost

Area: writes. State: open.

## Found by

[A second week of editing](../a-second-week-of-editing.md).

## How it showed

An owner's folder has shared a file before it was a copy, or under release 0.7. A colleague deletes the file, and the owner moves it away and runs `get --delete`, as advised. Every `submit` of that path then exits with 2, as "only `share` knows of a file that is now missing". It came with [the fix of a worse bug](share-and-submit-forget-each-other.md).

One `share` of the folder ends it. Until then, name the other paths to `submit`.

## Cause

The folder's `.countdown` still has the file. `get` corrects that record only at paths that it has met, and `submit` does not look at the share before it asks.

## Earlier attempts

- **Send a deletion that no file matches**, which passes only as a repeat. It was built, and works alone. Beside any new or changed file it is refused, since that may be the deleted one under a new name, and the advice then no longer names `share`.
- **The same without that guard** would let a rename undo the colleague's deletion.
- **Have `get` drop such rows.** A file that is then moved back, or was on a disk that was not mounted, would look new.

## Test

`scripts/known-bugs/writes/submit-waits-for-a-share.py` is expected to fail.
