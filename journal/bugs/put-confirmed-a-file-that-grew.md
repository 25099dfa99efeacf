# `put` confirmed the earlier bytes of a file that changed while it was sent

Area: writes. State: fixed.

## Found by

An independent tester of writes.

## How it showed

A movie grew and got its header during a `put`, which exited with 0.

## Cause

The receiver's hash catches only changes in pieces that are yet to be sent.

## Fix

The file's inode, size and times are compared when its last piece is read. If they differ, the file is hashed again, and the bytes decide. Going by the time of change alone would refuse a file that a backup has merely linked.

## Test

`writes::turns::a_file_that_changes_behind_the_pieces_that_were_sent_is_not_delivered` in `tests/cli`.
