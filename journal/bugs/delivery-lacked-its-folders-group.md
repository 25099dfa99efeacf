# A delivered file lacked its setgid folder's group

Area: writes. State: fixed.

## Found by

The manual gave it as a limit.

## How it showed

A frame had the receiver's group, and not that of its folder.

## Cause

It is made in the staging folder.

## Fix

It gets the folder's group before the rename. Default ACLs are still not inherited.

## Test

`writes::users::the_files_of_a_private_folder_stay_private_while_they_are_staged_or_kept` in `tests/cli`.
