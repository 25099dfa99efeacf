# Python's `get` to `/dev/stdout` erases the output so far

Area: python. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A script fetches two files with `fs.get(path, "/dev/stdout")`, and its output is appended to a log. It exits 0. The log has lost its earlier lines and the first file.

R44, and [the bug that c6539423 calls fixed](python-get-to-stdout-splits-the-output.md). In release 0.6 too: yes, but there the first file is the one that stays.

## Cause

`write_file` opens the descriptor's link anew with `"wb"`, which truncates the file.

## Fix

`get` writes to the process's own descriptor, and appends to the file behind another process's. Appending alone would leave the descriptor's position behind, so later output would overwrite the bytes.

## Test

`test_a_descriptor_gets_the_bytes_even_if_it_is_a_file` in `python/tests/test_copies.py`.
