# A file's executable bit made it another's

Area: writes. State: fixed.

## Found by

An independent tester of writes.

## How it showed

After a `put` that changed only the mode, the next take exited with 2. So did every repeat and retake on a disk that shows all files as executable.

## Cause

Ownership compared the executable bit, and the log took a change of mode for a repeat.

## Fix

Ownership goes by bytes and time. Putting one's own bytes again keeps the file one's own.

## Test

`writes::a_file_stays_the_writers_own_through_its_change_of_mode_but_not_through_the_owners_rewrite` in `tests/cli`.
