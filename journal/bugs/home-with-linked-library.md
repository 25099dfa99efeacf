# A device's key was shared if its library was a link

Area: publishing. State: fixed.

## Found by

An independent tester of publishing.

## How it showed

`HOME/library` was moved to another disk and linked. `share --skip-unshareable` of a folder above the home exited 0, and a holder could list `device.key`.

## Cause

The only guard compared the canonical path of the library with that of the folder. It knew neither the home nor the key. A bind mount of the home,
a hard link to the key, a copy of it, and the home of a second device on the same machine all passed too.

## Fix

The scan notes each folder's device and inode, and a version is refused if it has entered the home or the library. After hashing, a file is unshareable if it has
the bytes of this device's key, or if it is called `device.key` and has the field that every device's key has. Another program's `device.key` is shared as before.

A key inside an archive is not recognised.

## Test

`excludes::no_path_leads_a_devices_key_into_a_version` in `tests/cli`.
