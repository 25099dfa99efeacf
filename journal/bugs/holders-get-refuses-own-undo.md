# After a holder's `get`, a folder may not undo its own edit

Area: publishing. State: fixed.

## Found by

Reading what `on_fetched_by_holder` excuses in the oracle of the random show of folders, and playing that on real processes.

## How it shows

A folder publishes an edit. A device that is no owner runs `get --replace` in it, with a pinned capability. The folder then puts the earlier bytes back, and `share` exits with 2, although a folder may always undo its own changes.
If the owner runs the `get`, the undoing is published.

## Cause

Such a `get` does not learn its version's number, so the record cannot show that the folder has seen the replacement. That is read from the code, and came with [another fix](fetched-copy-deletes-again.md).

## Fix

A fetch with no number leaves the number of a path that it has not changed.

## Test

`a_folder_may_undo_its_own_edit_after_a_holders_get` in `tests/cli/reverts.rs`. The random show's oracle still excuses the refusal.
