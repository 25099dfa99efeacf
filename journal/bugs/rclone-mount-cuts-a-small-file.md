# rclone's mount cuts a file that has grown since its listing

Area: gateway. State: open.

## Found by

A case in the known issues that had no test.

## How it showed

rclone mounts a following gateway, and lists a file. The file is replaced by a longer one, of under 128 MiB. Another rclone lists it again. A reader of the mount gets the new bytes, cut at the old size. That takes `--vfs-cache-mode full` in rclone 1.60. With no cache, the read fails.

## Cause

rclone asks for the whole file, gets it with its true length, and stops at the size that it remembers. [Larger files are refused](rclone-mount-cuts-a-grown-file.md), as their ranges show that size.

## Fix

A gateway or portal now remembers the size that it last told rclone of each URL. It refuses rclone a range of a file that has another size, until the next HEAD. The mount always names a range, and a copy checks the size itself. That mended the first form of this bug, which needed no second listing.

Two rclones at one URL send the same requests, so the listing of one clears the refusal of the other. A portal's restart clears it too. The [stand-in for a refused file](rclone-skips-refused-files.md) is the same case, for a file of over 200 MiB.

The fix costs a mount the old start of a file that has only been appended to. That read fails until the next listing.

## Test

`rclone_is_refused_a_file_whose_size_it_has_wrong_until_it_lists_again` in `tests/cli/portal/rclone.rs` has the mended part. `scripts/known-bugs/assorted/rclone-mount-cuts-a-small-file.py` is expected to fail.
