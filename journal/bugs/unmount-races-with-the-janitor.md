# `unmount` fails if a dead mount's janitor is sooner

Area: mount. State: fixed.

## Found by

A CI run on busy cores, in `a_mount_that_died_with_its_janitor_is_replaced_or_unmounted`.

## How it shows

`unmount` exited with 1: "not mounted".

## Cause

There were two. `unmount` saw the dead mount in the table, and the janitor detached it before `umount` ran. A user can meet that just after a crash.

The test should have had no janitor left. It killed the mount's child with the lowest id, but a mount may also start the cache's purge. When process ids wrap round between the two, that is the purge. A busy machine only makes them wrap more often.

We ran the test in a process namespace whose next id was set to 60, 63, … 219 below the highest. Five of the 54 runs failed, one with that very message.

## Fix

A failed `umount` is no failure if the folder is no longer mounted. The tests find the janitor by its name.

## Test

`a_mount_that_another_has_just_detached_is_no_failure` in `crates/mount/src/point.rs`.
