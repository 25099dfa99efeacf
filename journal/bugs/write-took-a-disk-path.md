# A delivery to the folder's path on disk made that path again inside the share

Area: writes. State: fixed.

## Found by

An independent tester who ran a studio with several Unix users.

## How it showed

`--path /srv/show/sh010` published the frames in `/srv/show/srv/show/sh010`, with exit 0.

## Cause

A path loses its first slash, and a write's path need not exist.

## Fix

The receiver refuses a path that begins with the folder's own, unless those folders are there already. The refusal costs a unit, as every answer about a name does. The grant is still made, as its issuer may not know the receiver's folder.

## Test

`writes::turns::the_folders_own_path_on_disk_is_no_path_to_deliver_to` in `tests/cli`.
