# A `get` beside a `submit` undoes its deletion

Area: writes. State: open.

## Found by

An independent tester of the fixes to editing, pruning and mirrors, after release 0.8.

## How it shows

Ann deletes a file and submits that with a large new one. During the upload Bob submits, and her `get --delete` (or her watch) brings the file back. Her submit then deletes it in the share. No later `get --delete` removes it, and her next plain `submit` publishes it again, with no question. A rename comes back under both names.

## Cause

From reading. `Sending::on_published` (`crates/copies/src/sending.rs`) calls `refresh()` first, so it also forgets the marks that the `get` has just written. The file then passes for the user's, and `undoes_only_itself` lets it by.

## Fix

None has been tried yet. The rule that a fix must keep:

> A file that `get` wrote never passes for the user's own.

## Test

`scripts/known-bugs/writes/get-beside-submit-republishes-a-deletion.py` is expected to fail. It depends on timing, so a pass does not fail CI.
