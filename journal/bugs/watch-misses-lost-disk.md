# A watch missed the loss of a disk that was filled after it began

Area: watching. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A disk in the folder had only empty folders when the watch began. It was filled and then unmounted, and a version with 12 of 20 files followed.

## Cause

A disk's files were counted only when all of it was scanned, which a watch does once. Nothing is under half of zero.

## Fix

The count comes from the newest version, at the moment when the disk is missed.

## Test

`watching::a_disk_that_was_filled_under_a_watch_is_missed` in `tests/cli`.
