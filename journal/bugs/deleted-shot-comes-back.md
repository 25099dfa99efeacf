# A new owner's `--path` brought back a deleted shot

Area: publishing. State: fixed.

**The fix below was replaced by [a folder's record](../a-folders-record.md), and its tests were rewritten.**

## Found by

An independent tester of publishing, as a lead.

## How it showed

An owner deleted a shot. A new owner shared that path from an old copy, and the shot was back.

## Cause

A path that was named and that the share lacks was taken to be new work. It was looked up only in the last 16 versions, and not at all past the device's own last.

## Fix

It is [looked up](../bases.md#what-a-base-cannot-tell) like any name without a base, in all the versions that it may have come from.

The cost: the first `share` of a folder with new files lists up to 1,024 versions, each under a short capability if this device lacks it. [Pruned versions](fetched-file-comes-back.md#still-open) cannot be searched.

## Test

`reverts::a_new_owners_old_copy_does_not_bring_back_a_deleted_shot` in `tests/cli`.
