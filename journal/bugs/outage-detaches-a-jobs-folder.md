# One failed look-up takes a job's working folder

Area: mount. State: fixed.

## Found by

A search of other systems' bug reports for faults that this one could have too.

## How it showed

On Linux 6.1, a look-up of a folder failed while the peer was away. The job's `getcwd` then failed, and it read the share's file in place of one that it had mounted below that folder.

## Cause

Such a kernel drops a name whose look-up fails, and detaches the mounts below it.

## Fix

A folder that the kernel knows is answered as it was last seen, unless the new version is known to lack it. The kernel may keep that answer for no time. `unmount --check` still reports the refusal.

A path would now wait out the outage once for each of its folders. So the look-ups in such a folder share its refusal for a moment.

## Test

`an_outage_fails_the_files_in_a_known_folder_and_not_the_folder` in `tests/cli/mount.rs`. It shows that the look-up succeeds. The fix was not run on an older kernel, and Linux 7.3 detaches nothing.
