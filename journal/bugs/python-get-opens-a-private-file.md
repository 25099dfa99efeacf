# Python's `get` opens a private file to every user

Area: python. State: fixed.

## Found by

An independent tester of the clients and connectors.

## How it showed

A program makes a private file, as `tempfile.mkstemp` does, and fetches into it with `fs.get`. The file then has the mode 644, so every user can read it. A fetched file that was closed with `chmod` is opened in the same way.

docs/get.md: "A new version of a file stays closed to the users that its mode, group or ACL shut out." docs/python.md does not list this among the differences from `countdown get`, and fsspec's local filesystem keeps the mode. In release 0.6 too: yes.

## Cause

`write_file` in `_copying.py` renames a new file over the target, and takes nothing from the old one.

## Fix

As in the command, the working file is born private, and gets the old file's group, ACL and mode before its first byte.

## Test

`test_a_file_that_is_replaced_keeps_its_readers` in `python/tests/test_copies.py`.
