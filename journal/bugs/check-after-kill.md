# `unmount --check` called a killed mount a usage error

Area: mount. State: fixed.

## Found by

An independent tester of `get` and the mount.

## How it showed

It exited 2, "no capability is mounted there", where the manual says 1.

## Cause

The unmounter had cleared the folder, and nothing recorded why.

## Fix

The unmounter first leaves a note under `mounts/` in the home. `unmount` or the next mount on that folder takes it away.

## Test

`mount::names::the_check_fails_a_mount_that_died_and_was_cleared` in `tests/cli`.
