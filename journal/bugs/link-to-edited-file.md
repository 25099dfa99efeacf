# A hard link got the user's bytes

Area: get. State: fixed.

## Found by

An independent tester of copies and mounts.

## How it showed

The user saved over a file's first name during the download, and its second name got those bytes with exit 0.

## Cause

Links were made by name, with no check.

## Fix

The first name is opened and hashed, and the link is made to that descriptor. If it differs, the other names are fetched.

## Test

`copies::disks::a_further_name_is_not_linked_to_what_the_user_has_just_saved` in `tests/cli`. The finder's script showed it before the fix, and not after.

## Cost

One more read of each file that gets a further name.
