# `get --delete` deleted the user's own renders

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

The user rendered into a copy and handed the frames in. When the owner later dropped them, all three were deleted with exit 0.

## Cause

Every wanted path was marked with its hash before it was looked at, so a file that was found equal counted as written.

## Fix

A mark of writing names the inode and its time of birth, and is saved just before the file gets its name. See [whose file it is](../whose-file-it-is.md).

## Test

`tests/cli/copies/whose.rs`: `a_render_that_was_handed_in_outlasts_its_time_in_the_share`, and `tests/cli/copies/random.rs`.
