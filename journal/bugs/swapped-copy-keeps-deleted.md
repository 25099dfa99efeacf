# Two copies at one path shared a record

Area: get. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

On the second of two backup disks, a withdrawn file stayed and an unedited one was refused.

## Cause

The record was filed by path and share alone.

## Fix

It is also filed by the folder's inode and birth. A new one starts as the last one at that path, so a change of identity loses nothing and 0.4's record is taken in.

## Test

`tests/cli/copies/whose.rs`: `folders_that_take_turns_at_one_path_are_each_kept_true`.
