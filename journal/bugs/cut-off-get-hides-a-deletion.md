# After a `get` that was cut off, `submit` sees no deletion of what it brought

Area: writes. State: open.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

A `get --delete` uses up its count halfway. The artist deletes a file that it brought. `submit --delete` says "nothing has changed", with exit 0, and the file stays in the share.

## Cause

The index gets its names only in `Guard::settle`, which a failed download never reaches. Nor does the record drop the marks of the files that were replaced. So an edit of such a file is refused as a conflict with whoever wrote the version that she has, and the next `get` takes it for a conflict too.

## A way to mend it

A download that fails could sync its folders and settle what it has placed. For a kill, the names would have to be noted with the marks. This was not tried.

## Test

`scripts/known-bugs/writes/cut-off-get-hides-a-deletion.py` is expected to fail.
