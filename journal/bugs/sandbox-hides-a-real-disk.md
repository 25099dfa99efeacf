# A real disk that a sandbox bound onto itself was not remembered

Area: publishing. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A disk was mounted in the shared folder, and that place was also bound onto itself. When the disk was later missing, `share` deleted all its mirrored files, and exited with 0.

## Cause

[The fix for sandboxes](sandbox-counts-as-a-disk.md) asked only about the topmost mount at a place.

## Fix

A place is no disk only if every mount there is bound onto itself.

## Test

`a_disk_that_is_also_bound_onto_itself_stays_a_disk` in `crates/host/src/mounts.rs`.
