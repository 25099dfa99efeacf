# Python's `get` to `/dev/stdout` loses files if the output is redirected

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A script fetches with `fs.get(path, "/dev/stdout")`, and its caller gathers the output in a temporary file. The script exits with 0, but the caller gets no bytes. They go to a stray file such as `#123 (deleted)`.

docs/python.md: `get` makes a true copy (R44). Through a pipe it works. With `> out`, a second file goes to `out (deleted)`. In release 0.6 too: yes.

## Cause

`place_of` in `_copying.py` resolves the descriptor's link to a name, and `write_file` renames a new file to that name.

## Fix

A target that leads through a link of `/proc` is written in place, as a pipe is.

## Test

`test_a_descriptor_gets_the_bytes_even_if_it_is_a_file` in `python/tests/test_copies.py`.
