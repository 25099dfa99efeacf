# `get --delete --path` exits 0 without a path that the capability does not cover

Area: get. State: fixed.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

A copy has the shots `a` and `b`, and its holder gets a capability for only `a`. `get --delete --path a b` leaves the old `b`, says nothing, and exits 0. So a scheduled job takes a stale shot for the newest.

docs/get.md: an update brings the rest, names the path and exits with 3.

In release 0.6 too: no, it exits 3. It came with 309e6129.

## Cause

A path outside the capability looks absent, so `list_unless_cut` takes it for a cut one if DEST has that name. It leaves the naming to the update, whose `Scopes::items` has only the paths that the capability covers. 3 of 3.

## Fix

Only a path that the capability covers counts as cut. Those are the paths that the update names. Any other stops it with exit 3, as in release 0.6.

## Test

`an_update_refuses_a_named_path_that_the_copy_has_and_the_capability_does_not_cover` in `tests/cli/copies/updates.rs`.
