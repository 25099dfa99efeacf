# After a holder's `get`, a folder may not undo its own edit

Area: publishing. State: open.

## Found by

Reading what `on_fetched_by_holder` excuses in the oracle of the random show of folders, and playing that on real processes.

## How it shows

A folder publishes an edit. A device that is no owner runs `get --replace` in it, with a pinned capability. The folder then puts the earlier bytes back, and `share` exits with 2, although a folder may always undo its own changes.
If the owner runs the `get`, the undoing is published.

## Cause

Such a `get` does not learn its version's number, so the record cannot show that the folder has seen the replacement. That is read from the code, and came with [another fix](fetched-copy-deletes-again.md).

## Not fixed

Nothing is lost. The refusal names the way out, `--allow-revert --path FILE`.

## Test

`sharing/holders-get-refuses-own-undo` in `scripts/known-bugs` is an expected failure.
