# On exFAT, `get --delete` deleted a user's equal file

Area: get. State: fixed.

## Found by

A case in the known issues that had no test.

## How it showed

The user replaced a fetched file with their own, which had the same bytes. It went when the share dropped that name.

## Cause

FAT, exFAT, FUSE and SMB may number files anew, so a mark there had only the bytes.

## Fix

There a mark also has the file's time, in seconds past the quarter hour, which no time zone shifts. A disk that does not take the share's time gets marks as before, since its own time may change at a close.

A file that the user has touched now counts as found, and stays. One that also has the share's time [cannot be told apart](get-takes-a-true-copy-on-fat.md). Only exFAT through FUSE was run.

## Test

`copies::disks::a_users_equal_file_stays_on_a_disk_that_numbers_its_files_anew` in `tests/cli`.
