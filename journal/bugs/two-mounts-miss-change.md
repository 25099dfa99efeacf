# `cp -u` missed a late change that was read through another mount

Area: mount. State: fixed.

## Found by

An independent tester of `get` and the mount.

## How it showed

The old bytes were copied from one mount, and the new ones looked older in a second.

## Cause

A mount loaded the others' logs only when it started.

## Fix

It takes in what they have added at each new version, before it dates anything.

## Test

`mount::dates::a_change_is_late_for_what_was_read_through_another_mount` in `tests/cli`.
