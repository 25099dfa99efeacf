# A `.nfs...` name fails a `put`

Area: writes. State: fixed.

## Found by

An independent tester of the fixes to publishing and deliveries.

## How it showed

A job's folder holds a file with the kind of name that NFS gives a deleted file. `put` delivers the rest, but exits with 2 and suggests a conflict in the share.

In release 0.6 too: no.

## Cause

W9 and W12 do not list the name. The scan now skips it, while `put` sends it. 2 of 2. Not in 29f9abc1.

## Fix

`put` leaves such a name out of a folder, as `share` does, and says why it refuses one as its target. The scan, the mirror and `put` now share one test of the name.

## Test

`the_name_of_a_deleted_file_is_left_out_of_a_folder_and_refused_by_itself` in `tests/cli/writes/mod.rs`.
