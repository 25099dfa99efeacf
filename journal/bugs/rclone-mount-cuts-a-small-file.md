# rclone's mount cuts a file that has grown since its listing

Area: gateway. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

rclone mounts a following gateway, and lists a file. The file is replaced by a longer one, of under 128 MiB. A reader gets the new bytes, cut at the old size. That takes `--vfs-cache-mode full` in rclone 1.60. With no cache, the read fails.

## Cause

rclone asks for the whole file, gets it with its true length, and stops at the size that it remembers. [Larger files are refused](rclone-mount-cuts-a-grown-file.md), as their ranges show that size.

## Fix

[Under WebDAV](../webdav-for-rclone.md) rclone's range ends at the size that it has listed. A listing records its sizes as a HEAD does, so the rule for earlier sizes refuses that range. The read fails until rclone lists the folder again, also if the file was only appended to.

Under `:http:` the request was that of a fresh download.

One attempt landed, and was taken back with [the stand-in for a refused file](rclone-skips-refused-files.md). A gateway or portal remembered the size that it had last told rclone of each URL, and refused a range of a file with another size until the next HEAD. The script passed. But two rclones at one URL send the same requests, so the listing of one cleared the refusal of the other, as did a portal's restart. It also refused a mount the old start of a file that had only been appended to.

## Test

`rclones_caching_mount_gives_a_file_whole_that_has_changed_its_size_or_fails` in `tests/cli/portal/rclone.rs`.
