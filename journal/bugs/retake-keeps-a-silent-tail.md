# A shorter retake keeps the old tail with no word

Area: writes. State: open.

## Found by

An independent tester who followed up earlier leads, on release 0.8.

## How it shows

A job delivers 12 frames named `beauty.1001_v2.exr` and so on, and then a retake of 8. The last 4 of the old take stay after the new ones. `put` exits with 0 and does not name them. The manual states this limit.

## Cause

From reading release 0.8. `sequence` in `crates/model/src/path.rs` takes the last number. It is what [an earlier fix](shorter-retake-keeps-old-tail.md) left, and the manual states it as a limit.

## Fix

None has been tried yet. The rule that a fix must keep:

> A retake names every frame of its sequence that it leaves.

## Test

`scripts/known-bugs/writes/retake-keeps-a-silent-tail.py` is expected to fail.
