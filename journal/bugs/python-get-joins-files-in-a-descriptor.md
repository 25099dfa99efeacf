# Python's `get` joins two files behind a descriptor

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A job fetches one file after another to `/proc/self/fd/N`, the path of a memory file or of an unnamed temporary file. Each is added after the last, with no error, so the job reads both as one. The descriptor is also left at the end of the file.

docs/python.md: `get` makes a true copy (R44). fsspec's local filesystem replaces the bytes, and leaves the position alone. In release 0.6 the file stayed empty. The joining is new in cf0cbb42.

## Cause

[The fix for `/dev/stdout`](python-get-to-stdout-erases-the-output.md) has `_open_special` in `_copying.py` write at the position of any descriptor of this process, and never truncate.

## Fix

That rule now holds only for the standard streams, and for descriptors that append or only write. The bytes behind any other are replaced.

## Test

`test_a_descriptor_that_is_no_stream_has_only_the_last_file` in `python/tests/test_copies.py`.
