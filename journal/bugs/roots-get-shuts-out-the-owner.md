# Python's `get`, run by root, shuts a user out of their own file

Area: python. State: fixed.

## Found by

An independent tester of the fixes to access and reading.

## How it showed

A script that runs as root fetches over a user's file of mode 600. The new file is root's with that mode, so the user cannot read it.

c6539423 means to keep a file's readers, and fsspec's local filesystem does. The command's `get --delete` changes the owner too. In release 0.6 too: no, as Python left the file open to all.

## Cause

`_inherit` in `_readers.py` and `inherit` in `readers.rs` give the new file the old group and mode, but not the old owner.

## Fix

Python's `_inherit` gives the new file the old owner, where it may. The command's `inherit` is unchanged, and still does not keep the owner.

## Test

`test_a_file_that_root_replaces_keeps_its_owner` in `python/tests/test_copies.py`.
