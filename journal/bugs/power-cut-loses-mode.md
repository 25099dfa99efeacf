# A power cut took back a mode

## Found by

An independent tester of copies and mounts.

## How it showed

On btrfs a file lost the executable bit that a successful `get` had given it.

## Cause

The file was not synced after its attributes were set.

## Fix

It is.

## Test

None in the repository yet.
