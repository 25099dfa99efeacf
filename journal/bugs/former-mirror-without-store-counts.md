# A former mirror still counts when its store is gone (open)

## Found by

An independent tester of the fixes to stores.

## How it shows

A mirror becomes the publisher. Its `HOME/mirrors/SHARE` is deleted, or its disk is away. `grant --version 1` succeeds, and reads exit 6.

## Cause

`Former::check_all` goes through the folders in `HOME/mirrors`, so it never checks a share that has none.

## Why it is open

No time. It should go through the shares that the home has records of.

## Test

`scripts/known-bugs/sharing/former-mirror-without-store-counts.py`, an expected failure.
