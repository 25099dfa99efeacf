# rclone took the start of a longer new file for the whole

Area: gateway. State: fixed.

## Found by

An independent tester of the fixes to reading.

## How it showed

rclone's virtual file system listed a following link. A file was replaced by a longer one, and a reader got the new bytes cut at the old size.

## Cause

[An earlier fix](listed-file-refuses-rclone.md) refused only a range that ends exactly at a size that a HEAD had given. rclone's chunks have a fixed size, and run past it.

## Fix

A range is refused if such a size lies anywhere in it, unless it is open or ends at the present size. A reader that has listed the file again pays with a 428 for that one chunk.

A file that fits in rclone's first chunk, 128 MiB by default, is still cut, as in 0.6. That request asks for the whole file and gets it, so the gateway cannot tell that rclone stops early.

## Test

`a_file_of_which_no_byte_was_sent_is_served_in_ranges_after_a_change` in `tests/cli/portal/versions.rs`.
