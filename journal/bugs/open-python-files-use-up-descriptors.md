# Open files under several capabilities use up Python's descriptors

Area: python. State: fixed.

## Found by

Trying the public bug reports of other systems on this one.

## How it showed

A program with 1,024 descriptors kept 1,500 files open under six capabilities, and could open no more.

## Cause

The 256 unfinished replies were counted for each gateway, and there may be 32.

## Fix

They are counted for the process.

## Test

`test_open_files_under_all_capabilities_share_one_bound` in `python/tests/test_libraries.py`.
