# `--wait` was confirmed by the very file that was shared

Area: mirrors. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

Two owners published one folder, and the first had a small home. The second's `share --path --wait` exited 0 with no copy made. Once the job's frames were deleted, nobody could read them.

## Cause

The fix for [a filled home](second-owner-fills-the-servers-home.md) had a device that was short of room adopt the folders that it had published. It then found the other owner's new files there.

## Fix

That adoption is undone, and [the limit on room stays](../unasked-copies.md). Only `mirror adopt` makes a folder count.

That alone failed every `--path --wait` beside such a device, as it fetched nothing. So the wait now asks a failing former publisher to fetch just the awaited files, as it asks a publisher.

## Test

`an_owner_with_a_small_home_confirms_no_file_by_the_folder_that_both_owners_share` in `tests/cli/mirror_upkeep/limits.rs`.
