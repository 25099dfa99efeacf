# After a restore, a mirror served a lost share to a device with its creator's name

Area: restore. State: fixed.

## Found by

Reading the code, while shares were given an identity.

## How it showed

A device that joined after the backup made a share, and had it mirrored. In the restored group another device joined under that name, published the old root, and read the files from the mirror.

## Cause

A mirror took a share for the same if its name, number and creator's name matched. A restored group can give out all three again.

## Fix

It also compares the group that gave the number out ([the rule](../restores.md)).

## Test

`tests/cli/restore/identity.rs`, `a_mirror_does_not_serve_a_lost_share_to_a_device_that_gets_its_creators_name`.
