# A watch ended when its folder was swapped for an edited copy

Area: watching. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

The copy changed a file that another owner had once changed. The watch exited 2 and said that the share had moved, and `status` showed nothing.

## Cause

It came with [an earlier fix](old-copy-takes-the-name.md), which made such a copy a stranger. Whatever the device's base allowed and the folder's did not was taken for work from another folder.

## Fix

Only a folder that is known can have been left. For a stranger the watch waits, and `status` names the file and the ways through.

## Test

`reverts::a_watch_outlasts_a_swap_that_it_may_not_publish` in `tests/cli`.
