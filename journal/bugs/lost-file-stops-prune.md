# Lost file stops prune

Area: pruning. State: fixed.

## Found by

An independent tester of the known bugs of release 0.6.

## How it showed

A file of the newest version is lost everywhere. `prune` refuses, and with `--last-copy` exits 6. Publish the file again, or delete it.

## Cause

The ledger hears that a mirror has pruned only with the report of a whole copy, and `prune` waited for that.

## Fix

A mirror that lacks only files that nobody can give still finishes its deletion, and `prune` asks it directly. The request stays in the ledger, so the mirror prunes once more when it is whole. Without `--last-copy`, the last whole version is protected as before.

## Test

`a_file_that_no_mirror_got_stops_only_a_prune_that_may_not_take_the_last_copy` in `tests/cli/mirror_upkeep/lost_sources.rs`.
