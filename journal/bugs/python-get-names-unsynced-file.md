# Python's `get` named a file before it was on disk

Area: python. State: fixed.

## Found by

A lead of an independent tester of the clients, from reading.

## How it showed

It was not seen. A power cut could leave a short or empty file under its final name, which the command never does.

## Cause

The working file was renamed with no sync.

## Fix

It is synced first, unless its disk cannot sync. The cost is one sync for each file.

## Test

`test_a_file_is_on_disk_before_it_gets_its_name` in `python/tests/test_copies.py`. It checks the order of the calls, and cuts no power.
