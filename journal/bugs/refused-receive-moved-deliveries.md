# A refused `receive --folder` moved the deliveries all the same

Area: writes. State: fixed.

## Found by

An independent tester of writes.

## How it showed

Confirmed files went into a trial folder, and were lost with it.

## Cause

The folder was saved before the group was asked.

## Fix

It is saved once the group has agreed, in the turn that deliveries take. The refused folder keeps an empty area in its `.countdown`, since making that is the test that it can be written.

## Test

`writes::turns::a_refused_receive_leaves_the_folder_as_it_was` in `tests/cli`.
