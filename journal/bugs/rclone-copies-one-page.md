# `rclone copy` of a link exits 0 after 2,000 files of a folder

Area: people. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A link covers a folder of 2,010 frames. The delivery guide's `rclone copy` fetches 2,000, says nothing, and exits 0.

docs/guides/delivery.md says since f0cc638b that this command works. A gateway gives every file. In release 0.6 too: yes.

## Cause

A portal's page has at most `ROWS_PER_PAGE` rows, and rclone does not follow the link to the next page.

## Fix

rclone gets every name in one page of bare links. That page is sent as the checksums are, one page of the listing at a time, so it takes no more memory. A refusal of a later part breaks the connection.

## Test

`rclone_lists_all_of_a_folder_that_has_several_pages` in `tests/cli/portal/rclone.rs`.
