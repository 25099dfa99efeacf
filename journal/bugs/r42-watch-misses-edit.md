# A watch called an edited copy complete

Area: get. State: fixed.

## Found by

An independent tester of the known issues.

## How it showed

The edit kept the file's size and time.

## Cause

Only those were compared.

## Fix

The watch remembers each file's status time, and hashes those where it has moved.

## Test

`tests/cli/copies/trouble.rs`: `a_watch_outlasts_a_link_at_an_empty_folder_and_sees_an_edit_that_keeps_size_and_time`.
