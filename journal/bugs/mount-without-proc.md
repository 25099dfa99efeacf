# `mount` gave a false reason without `/proc`

Area: mount. State: fixed.

## Found by

An independent tester of the clients.

## How it showed

It failed, and said that it takes `/dev/fuse` and fuse3.

## Cause

It reads the table of mounts there, and finds its own program and its callers.

## Fix

It still needs `/proc`, and now says so. It tells a dead mount of a capability from another program's by that table, and must not unmount those.

## Test

`outputs::get_works_in_a_sandbox_that_has_no_proc_and_mount_says_that_it_needs_one` in `tests/cli`.
