# One empty file vouches for many lost ones

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing.

## How it showed

A job's folder kept an empty `.keep`, and lost its frames with their empty `.done` files. `share` deleted the mirrored frames, and exited with 0.

## Cause

[The fix for deleted duplicates](deleted-duplicate-passes-for-an-emptying.md) counted every `.done` as kept.

## Fix

An untouched file stands for one deleted duplicate, as a new name does. That leaves [a job's deleted copies](deleted-copies-stay-with-exit-0.md) in the share, with a note and exit 0. Release 0.6 deleted them.

## Test

The story "one of many equal marks stays" in `slips_and_twins.rs`. It was not run without the fix.
