# A trim misses frames that the receiver's folder lacks

Area: writes. State: fixed.

## Found by

[An independent tester of the writer's side](../testing-the-writers-side.md), before release 0.8.

## How it showed

Another owner has published frame 1002, and the receiver's folder has not fetched it. `put --trim` of frame 1001 exits with 0, and the share keeps 1002.

## Cause

The receiver lists its folder, and not the share.

## Fix

The receiver lists the newest version's frames too. One that its folder lacks is deleted like any other, which at first was refused until that folder was up to date, and [now goes through](../a-folder-that-is-behind.md). A writer without `--overwrite` learns one such name for each unit, as before. It costs one question to the grantors for each listing, and only with `--trim`.

The first plan was for the commit to carry the ranges. That would also refuse a frame that another writer delivers between the listing and the commit. But such a frame equals one that came just after the trim, which must stay.

## Test

`a_trim_deletes_a_frame_that_the_receivers_folder_lacks_or_fails` in `tests/cli/writes/retakes.rs`, with the newest version on either owner.
