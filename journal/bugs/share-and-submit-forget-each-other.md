# An owner's `share` does not know what its `submit` has sent

Area: writes. State: open.

## Found by

[A week of editing](../a-week-of-editing.md).

## How it showed

An owner submits an edit from its copy, edits the file again, and runs `share`. That exits with 2, as if the first edit were another's. The reverse also happens: a file that `share` has added is deleted, and `submit --delete` exits with 0 and leaves it in the share.

## Cause

`share` goes by the folder's `.countdown`, and `submit` by the record of `get` in the home. Neither writes the other's.

## Earlier attempts

None was built. Until there is one record, keep to one of the two commands in a folder. After a `submit`, a `get --delete` lets `share` go on.

## Test

`scripts/known-bugs/writes/share-and-submit-forget-each-other.py` is expected to fail.
