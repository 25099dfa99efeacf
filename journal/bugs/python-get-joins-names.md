# Python's `get` put two files under one name on exFAT

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

A share had `Grade.cube` and `grade.cube`. The copy had one file with the other's bytes, and no error was raised.

## Cause

Only [the command](replace-on-exfat.md) had been mended.

## Fix

Before `get` writes a name that differs from an earlier one only in case or form, it checks that the folder can tell them apart. Otherwise it raises `ValueError`.

## Test

`test_two_names_that_a_disk_takes_for_one_fail_the_copy` in `python/tests/test_copies.py`.
