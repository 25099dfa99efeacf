# `put_file` of a folder published private files

Area: python. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

A job called it for each entry but its private ones. The call for their folder delivered them.

## Cause

Any path was handed to `countdown put`.

## Fix

`put_file` raises for a folder. See [the rule](../what-a-program-meant.md).

## Test

`test_a_call_in_doubt_delivers_nothing` in `python/tests/test_putting.py`.
