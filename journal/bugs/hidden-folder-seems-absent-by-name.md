# By name, a denied folder seems absent

Area: reading. State: fixed.

## Found by

An independent tester of reading, on release 0.8.

## How it shows

A grant of frames names a folder, beside a second grant in the same folder. After a listing, the mount says ENOENT for it and `run` exits with 0. By id it exits with 4.

## Cause

A merged listing kept only the first part's `hides_folders`.

## Fix

It hides folders if any part's does. See [the design](../each-part-for-itself.md).

## Test

`editing::by_name::a_folder_that_any_grant_hides_is_denied`.
