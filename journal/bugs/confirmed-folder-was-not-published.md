# `put` confirmed an empty folder that no version had

Area: writes. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The owner had an unshared file in a folder of that name.

## Cause

The receiver rightly did not publish the owner's folder, but reported success.

## Fix

It succeeds only if the newest version has the folder. Otherwise the name is taken.

## Test

`writes::a_folder_that_only_the_owners_disk_has_is_not_confirmed` in `tests/cli`.
