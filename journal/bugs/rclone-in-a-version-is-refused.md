# An rclone mount that keeps to a version is refused after another rclone's listing

Area: people. State: fixed.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

rclone mounts a following gateway, and keeps to one version with `Countdown-Version`. A file grows, and another rclone lists the newest version. The mount cannot read the file, though its size is right.

docs/gateway.md: the header keeps requests in one version, and the 428 is for a file whose size rclone has wrong.

In release 0.6 too: rclone cannot list a gateway there. The refusal came with f77a083c.

## Cause

`RcloneSizes` keeps one size for each path, whatever version a request names. The HEAD of the newest version overwrites it. 3 of 3.

## Fix

A gateway no longer [remembers the sizes that it told rclone](rclone-mount-cuts-a-small-file.md).

## Test

`rclone_reads_on_in_its_version_after_another_has_listed_the_newest` in `tests/cli/one_version.rs`.
