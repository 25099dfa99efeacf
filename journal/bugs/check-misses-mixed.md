# `unmount --check` passed a job that read a hard link in two versions

Area: mount. State: fixed.

## Found by

An independent tester of `get` and the mount.

## How it showed

`luts/show.cube` was read before and after the owner replaced it, and the check exited 0.

## Cause

The first read was recorded under the file's other name.

## Fix

As for [the read itself](mount-reads-other-name.md). Threads outside the mount's process namespace cannot be told apart, so every hard-linked name that they look up counts as read.

## Test

`mount::names::the_check_knows_which_name_of_a_hard_linked_file_was_read` in `tests/cli`.
