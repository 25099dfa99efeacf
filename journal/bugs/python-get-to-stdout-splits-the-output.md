# Python's `get` to `/dev/stdout` loses files if the output is redirected

Area: Python. State: open.

## Found by

An independent tester of the clients and connectors.

## How it showed

A script fetches with `fs.get(path, "/dev/stdout")`, and its caller gathers the output in a temporary file. The script exits with 0, but the caller gets no bytes. They go to a stray file such as `#123 (deleted)`.

docs/python.md: `get` makes a true copy (R44). Through a pipe it works. With `> out`, a second file goes to `out (deleted)`. In release 0.6 too: yes.

## Cause

`place_of` in `_copying.py` resolves the descriptor's link to a name, and `write_file` renames a new file to that name.

## Fix

None has been tried.

## Test

`scripts/known-bugs/clients/python-get-to-stdout-splits-the-output.py` is expected to fail.
