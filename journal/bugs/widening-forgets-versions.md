# Giving a mirror one more path made its earlier versions ungrantable

Area: mirrors. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

After `mirror add` with one more path, `grant --version 1` of the first path exited 3, with nothing pruned.

## Cause

The ledger kept one scope for all of a mirror's versions, and emptied the list when a report had another. Swapping one path for another emptied it too.

## Fix

It keeps the earlier versions beside the narrower scope that they were copied with. A new appointment cuts each scope down to what both cover.

## Test

`each_version_is_held_with_the_paths_that_it_was_copied_with` in `crates/ledger/tests/ledger/held.rs`.

## Limits

The ledger keeps 16 earlier scopes for a mirror, and 256 KiB of their paths. Past that the oldest scope's versions can no longer be granted. Format 6 gains `narrower`.
