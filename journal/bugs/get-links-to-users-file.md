# `get` made a new name as a link to the user's file

Area: get. State: fixed.

## Found by

An independent tester of the fixes to reading and publishing.

## How it showed

The share had a program under two names, and the destination had the user's copy of one, with mode 600. The other was linked to it, and could not be run.

## Cause

`get` had stopped setting the mode and time of a file that it did not write, but still linked to any file with the right bytes.

## Fix

A file with another executable bit or time is linked to only if the copy wrote it. Otherwise each further name is made as a file of its own, which can cost its units.

## Test

`own_work::a_new_name_is_not_linked_to_a_file_of_the_users_that_has_another_mode` in `tests/cli`.
