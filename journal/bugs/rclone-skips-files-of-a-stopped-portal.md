# `rclone copy` exits 0 without the files whose HEAD got no answer

Area: people. State: fixed.

## Found by

The attempt on [refused files](rclone-skips-refused-files.md).

## How it showed

A portal stops just after rclone has listed a folder. `rclone copy` skips the files, says nothing, and exits 0. It fails if it has any other file or folder left to fetch.

## Cause

rclone drops each name whose HEAD fails, also if the connection is refused.

## Fix

rclone now lists [by WebDAV](../webdav-for-rclone.md), and `:http:` is refused. The next request after the listing is a GET, whose failure rclone reports.

## Test

`a_sync_fails_and_deletes_nothing_if_the_portal_stops_after_the_listing` in `tests/cli/portal/rclone.rs`.
