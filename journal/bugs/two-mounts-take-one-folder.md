# Two mounts took one folder

Area: mount. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

Two `mount` commands that started together both exited 0, so one job read the other's capability.

## Cause

The folder was checked some time before it was mounted on.

## Fix

It is checked again under a lock on the folder, which is held until the mount is there. A lock that lasts for 3 s is taken for the caller's own, as under `flock DIR`, and the check is then made without it.

## Test

`mount::of_mounts_that_start_together_on_one_folder_one_succeeds` in `tests/cli`.
