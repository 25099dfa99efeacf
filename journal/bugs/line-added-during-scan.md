# A watch published a folder whose line came first

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

A line was added to `.countdownignore`, and then the folder was moved in, while a watch was scanning for an earlier change. A follower got the folder.

## Cause

The ignore file was read before the scan, and never again.

## Fix

It is read again just before publishing. If it differs, nothing is published: a watch tries again, and a plain `share` exits with 6. No file is hashed twice.

## Test

`excludes::a_line_that_is_added_while_the_folder_is_read_is_obeyed` in `tests/cli`.
