# An update opened a file to another group

Area: get. State: fixed.

## Found by

An independent tester of the fixes to reading.

## How it showed

A file in a copy had another group and the mode 640, or an ACL for one user. After an update the user's own group could read it.

## Cause

The new file took over only the old one's closed classes of the mode.

## Fix

It takes the old ACL too, and the old group if the mode treats that differently from others. If either cannot be set, only the owner can read the new file.

## Test

`a_new_version_has_the_group_and_acl_that_shut_users_out_of_the_old_one` in `tests/cli/copies/updates.rs`.
