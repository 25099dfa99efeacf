# Stale folder undoes new time

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

One owner publishes a file's new time. Another's untouched copy puts the old time back.

## Cause

`content/src/base/rule.rs`: the record has no times, so the scanned row always wins. This comes from reading the code.

## Fix

A file that is untouched since its folder was last shared keeps the share's time. If the folder has never shared it, the later time wins. Times in the record would have changed every row's format.

## Test

`a_copy_publishes_a_files_time_only_if_it_has_changed_that` in `tests/cli/fetched_copies.rs`.
