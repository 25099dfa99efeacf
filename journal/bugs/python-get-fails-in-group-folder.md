# Python's `get` failed in another user's folder

Area: python. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

All files arrived in a folder that the group may write to, and then `get` raised `PermissionError`.

## Cause

Only a folder's owner may set its time.

## Fix

It sets times and modes where that is possible, and passes over the same three errors as the command.

## Test

`test_get_copies_into_a_folder_of_another_user` in `python/tests/test_copies.py`.
