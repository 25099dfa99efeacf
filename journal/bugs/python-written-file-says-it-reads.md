# A written file had the mode `rb+`

Area: python. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

`gzip.GzipFile` and `wave.open` took it for a file to read, and failed.

## Cause

It showed the mode of its temporary file.

## Fix

It shows `wb`. See [the rule](../what-a-program-meant.md).

## Test

`test_a_file_outlasts_a_dropped_wrapper_and_shows_its_mode` in `python/tests/test_closing.py`.
