# A deleted duplicate makes a job's folder pass for emptied

Area: publishing. State: fixed.

## Found by

An existing test, while the mirrors were being mended.

## How it showed

A job edited one file and deleted three, one of which had the bytes of a file that stayed. `share --path` exited with 0, and all three were still served. Release 0.6 deleted them.

## Cause

[The fix for held frames](held-frames-pass-for-renames.md) let each new name stand for only one lost name. It also stopped looking at the names that had not changed, so the duplicate counted as lost bytes.

## Fix

An untouched file stands for one deleted file with its bytes, which then counts as kept. That is still a deletion, and no rename. At first it stood for any number, which [lost frames](empty-marks-vouch-for-lost-frames.md).

## Test

`every_kind_of_name_in_a_fetched_copy_may_be_changed_and_deleted`.
