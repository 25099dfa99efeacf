# An old version's partial file kept the disk full

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

A file was overwritten in mid-download, and its next version never had room.

## Cause

Working files were removed only after a success.

## Fix

Those that the version cannot use go first: always with `--delete`, and otherwise when room is short.

## Test

`copies::disks::the_part_of_a_replaced_file_makes_room_for_the_next` in `tests/cli`. The finder's script showed it before the fix, and not after.
