# After a restore, a mount turned into an empty folder under its job

Area: mount. State: fixed.

## Found by

An independent tester of the fixes to access and mirrors.

## How it showed

The job's frames were missing, not refused. `unmount --check` exited 2, as for a mistyped folder.

## Cause

`mount` had been given [the lifetime of all long-running commands](../one-lifetime.md), which ends at a restore. Nobody sees the exit code of a background mount.

## Fix

That is undone for `mount`. It stays until it is unmounted, as after a revocation.

## Test

`what_runs_until_it_is_stopped_ends_when_its_home_moves_to_the_restored_group` in `tests/cli/restore/moving_over.rs`.
