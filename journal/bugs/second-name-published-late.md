# A file's other name was published 10 s late

Area: watching. State: fixed.

## Found by

An independent tester.

## How it showed

A file with two names in a watched folder was published at once under the name that was written, and 10 s later under the other.

## Cause

The kernel tells only of the name that was opened. The other waited for the next walk.

## Fix

When a file with several names is closed or gets a new mode or date, the next walk leaves out its pause of 10 s. It still rests 100 times as long as the last one worked, so a large folder gains little.

## Test

`a_change_under_one_name_of_a_file_is_sought_under_its_others` in `src/watcher/folders.rs`.
