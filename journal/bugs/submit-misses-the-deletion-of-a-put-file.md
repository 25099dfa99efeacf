# `submit` missed the deletion of a file that `put` had delivered

Area: writes. State: fixed.

## Found by

An independent tester of editing.

## How it shows

An artist hands in a new file from her copy with `put`, deletes it, and runs `submit --delete`. Nothing has changed, it says, and the file stays in the share.

## Cause

Only the index can name a file that has gone, and `put` added no row.

## Fix

It adds one, in a state of its own that 0.8 passes over. A plain row would not do: a row in the writer's paths makes a folder a copy, with bases. A job that fetched only plates would then have its second retake refused, once another node had rendered in between.

## Test

`editing::disks::the_deletion_of_a_file_that_was_put_is_seen`.
