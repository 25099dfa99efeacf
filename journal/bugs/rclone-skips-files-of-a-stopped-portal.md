# `rclone copy` exits 0 without the files whose HEAD got no answer

Area: people. State: open.

## Found by

The attempt on [refused files](rclone-skips-refused-files.md).

## How it showed

A portal stops just after rclone has listed a folder. `rclone copy` skips the files, says nothing, and exits 0. It fails if it has any other file or folder left to fetch.

## Cause

rclone drops each name whose HEAD fails, also if the connection is refused.

## Fix

None is possible in the server, which is not running. `rclone copy --http-no-head` sends no HEAD, and fails. It then knows no sizes or times, so the guide does not use it.

## Test

`scripts/known-bugs/assorted/rclone-skips-files-of-a-stopped-portal.py` is expected to fail.
