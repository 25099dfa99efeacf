# `submit` brings back old bytes once the group has dropped their trace

Area: writes. State: open.

## Found by

The author of [exact bases](../exact-bases.md), by reading.

## How it showed

A colleague replaces a file, and its publisher goes on to replace 65,536 others. An artist who has fetched the new file puts the old one back from a backup. `submit` publishes it, and exits with 0.

## Cause

The group keeps only so many traces for each publisher. A home listed only the files that were deleted.

## Fix

A publisher [lists all that it has replaced](../exact-bases.md#traces-that-the-group-has-dropped), and a receiver looks there too. That covers every delivery, and whatever its own device has shared or reverted.

**Left:** bytes that another device has replaced, by `share` or as an earlier receiver, once that device has replaced 65,536 more. So are those that release 0.7 replaced that long ago.

## Earlier attempts

None was built for the rest. The lists would have to travel between owners, as those of deleted files do. Adding to one of those reads all of it, which each retake of a farm would then pay for, at every mirror too. To ask whenever a trace may be missing would ask about every edit in a busy share.

## Test

`editing::backups::so_are_those_that_another_owner_has_replaced` is expected to fail. `old_bytes_are_asked_about_after_the_group_has_dropped_their_trace` has the mended case.
