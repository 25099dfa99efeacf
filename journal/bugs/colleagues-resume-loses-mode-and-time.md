# A download that a colleague began lost its mode and time

Area: get. State: fixed.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

One user's `get` ran out of reads, and another's finished it. That exited 0, but the file had the wrong time and no executable bit.

## Cause

The second wrote into the first one's working file. Only a file's owner may set its mode and time, and EPERM was taken for a disk that keeps neither.

## Fix

A download copies another user's working file to one of its own, and goes on in that. It compares the owner with that of a file that it has just made, as some file systems show a user's files as someone else's. The cost is room for the file twice, while it is copied.

## Test

`true_copies::a_download_that_another_user_began_ends_as_a_file_of_this_one` in `tests/cli`.

## Tried and dropped

By argument: starting afresh would pay for the colleague's blocks again, and a warning would leave the copy wrong.
