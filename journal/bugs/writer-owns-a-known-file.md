# A writer that knew a file's bytes could replace it

Area: writes. State: fixed.

## Found by

An independent tester of [counted writes](../trying-writes.md), before any release had them.

## How it showed

Another owner had published a file that the receiver's folder lacked. A writer put the same bytes there, and then others. Both got exit 0, with no `--overwrite`.

## Cause

The first was a new file to the folder, so it became the capability's own.

## Fix

The receiver looks the path up in the newest version before the rename. Bytes that were there already confer nothing.

## Test

`writes::knowing_a_file_that_the_receivers_folder_lacks_gives_no_right_to_replace_it` in `tests/cli`.
