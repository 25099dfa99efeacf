# Delivered output stayed on the node, and was called kept

Area: mount. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software. Also an independent tester of a studio with several Unix users.

## How it showed

The job had copied a folder from its mount with `cp -r`.

## Cause

That copy is read-only, so its owner could not empty it. The failure was ignored.

## Fix

`run` makes its own folders writable to delete them, and says "kept" only of what it did not deliver. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`delivered_output_is_deleted_even_if_read_only_but_a_disk_inside_it_keeps_its_files` in `tests/cli/run_output.rs`.
