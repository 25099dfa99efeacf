# Two source folders of one name replaced each other's files

Area: python. State: fixed.

## Found by

An independent tester of writes.

## How it showed

`put` of `left/frames` and `right/frames` raised nothing, and kept one eye.

## Cause

The check for equal targets skipped folders.

## Fix

It compares the targets of all files before any is sent. See [the rule](../what-a-program-meant.md).

## Test

`test_a_call_in_doubt_delivers_nothing` in `python/tests/test_putting.py`.
