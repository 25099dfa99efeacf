# After a `get` that was cut off, `submit` sees no deletion of what it brought

Area: writes. State: fixed.

## Found by

A trial of [editing](../../docs/editing.md) on real processes, by someone who wrote none of it.

## How it showed

A `get --delete` uses up its count halfway. The artist deletes a file that it brought. `submit --delete` says "nothing has changed", with exit 0, and the file stays in the share.

## Cause

The index gets its names only in `Guard::settle`, which a failed download never reaches. Nor does the record drop the marks of the files that were replaced. So an edit of such a file is refused as a conflict with whoever wrote the version that she has, and the next `get` takes it for a conflict too.

## Fix

A download that fails syncs and settles what it has placed. One that is killed leaves a row for each name that it was changing, and `submit` asks about those. See [exact bases](../exact-bases.md).

## Test

`editing::bases::what_a_failed_get_has_brought_can_be_edited_and_deleted`.
