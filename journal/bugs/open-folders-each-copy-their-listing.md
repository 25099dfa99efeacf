# Each open folder on a mount has its own copy of the listing

Area: mount. State: fixed.

## Found by

An independent tester of the clients.

## How it shows

Forty workers had one folder of 50,000 frames open, on a mount with 32 MiB of cache. It grew by 270 MiB.

## Cause

`begin_listing` made a path and a date for every entry, for each handle.

## Fix

A handle takes another's listing if the two are equal. Different folders, or versions, that are open at once still each have theirs.

## Test

`the_workers_that_have_one_folder_open_share_its_listing` in `tests/cli/bounded_growth.rs`.
