# Another user's open file was replaced

Area: get. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

Without `CAP_LEASE`, `get --delete` replaced a file that its owner had open, and the later save was lost.

## Cause

No answer from the kernel was taken for no writer.

## Fix

Another user's file of which the kernel says nothing counts as found: it is kept when it is replaced, and never deleted.

## Test

`copies::disks::what_another_user_saves_in_a_file_that_they_had_open_is_kept` in `tests/cli`. It needs root. The finder's script showed it before the fix, and not after.
