# A deep chain of folders overflowed the stack

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

Deleting 1,500 nested folders aborted `get`.

## Cause

Two functions called each other for each level.

## Fix

The walk keeps a list, and one open folder.

## Test

`tests/cli/copies/trouble.rs`: `a_deep_chain_of_folders_is_deleted`.
