# A file that was taken back returned from a folder that had fetched it

## Found by

An independent tester of publishing.

## How it showed

One owner published a bid and a bad comp, a second fetched them with `get`, and the first took both back. The second then shared a change to another file, and both were published again.

## Cause

The newest version was as the second folder had last published it, so the fetched files looked like its own work.

## Fix

A change that the base allows is looked up in the versions since that base. It is refused if one of them had the path as the folder has it, and other owners then changed that. See [bases](../bases.md).

## Test

`reverts::what_another_owner_took_back_does_not_return_from_a_folder_that_fetched_it` in `tests/cli`.

## Tried and dropped

The record that `get` keeps of a copy would need no listing. But it has no deletions, and knows nothing of a copy that was made from a mirror's tree.

## Still open

The search ends 16 versions back, and passes over a version that is pruned or that no running peer holds.
