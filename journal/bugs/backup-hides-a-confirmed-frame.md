# A backup hid a confirmed frame

Area: writes. State: fixed.

## Found by

An independent tester of the grantors under faults.

## How it showed

A folder was backed up during a `put`, which then exited 0. The server was lost, and a new device shared the backup. Every `share` left the frame out as "never confirmed".

## Cause

That of [the heir's bug](heir-never-settles-a-lost-receivers-retake.md). Here no peer has the newest version either, so nothing can tell whether the frame was confirmed.

## Fix

A `share` that replaces all of such a version settles the deliveries itself. A new file stays, as it may be the only copy of a confirmed one. So a revoked writer's last file can be published in this case. A retake gives way to the take before it, which is certain, and is kept and named. No other `share` guesses, as the mirrors may only be off.

## Test

`tests/cli/writes/leftovers.rs`, `a_backup_that_replaces_a_lost_version_has_all_of_a_delivery_or_none`.
