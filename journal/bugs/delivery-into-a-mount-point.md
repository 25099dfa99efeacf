# Deliveries went into the mount point of a missing disk

Area: writes. State: fixed.

## Found by

An independent tester of [counted writes](../trying-writes.md), before any release had them.

## How it showed

With the render disk unmounted, `put` exited with 0. Mounting the disk again would hide those files, and the next `share` would take them for deleted.

## Cause

The check for a missing disk counts lost files within `--path`. A delivery's path is one file, which is there.

## Fix

Before it stages or renames, the receiver requires each disk that the library knows on the file's way to be mounted.

## Test

`writes::faults::nothing_goes_into_the_mount_point_of_a_disk_that_is_missing` in `tests/cli`.
