# A peer's `/health` passed while most grantors' disks hung

Area: serving. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

With two disks of three frozen, every read exited 6, and the peer's `/health` gave 200.

## Cause

It asked one query, and a query needs no write.

## Fix

A peer or relay also asks its grantor whether it has a working majority. That ends once entries have waited for 5 s.

## Test

`a_devices_health_fails_when_most_disks_hang_and_not_before` in `crates/grantor/tests/group/trouble.rs`.

## Cost

One more call for each check, which may now fail during an election. A group with nothing to write cannot know of its disks.
