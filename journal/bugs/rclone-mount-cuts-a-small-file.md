# rclone's mount cuts a file that has grown since its listing

Area: gateway. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

rclone mounts a following gateway, and lists a file. The file is replaced by a longer one, of under 128 MiB. A reader gets the new bytes, cut at the old size. That takes `--vfs-cache-mode full` in rclone 1.60. With no cache, the read fails.

## Cause

rclone asks for the whole file, gets it with its true length, and stops at the size that it remembers. [Larger files are refused](rclone-mount-cuts-a-grown-file.md), as their ranges show that size.

## Fix

None. The request is that of a fresh download. To refuse it would keep every changed file from rclone for good, also after a new listing.

## Test

`scripts/known-bugs/assorted/rclone-mount-cuts-a-small-file.py` is expected to fail.
