# `run` deleted the files of a disk that was mounted in its output

Area: mount. State: fixed.

## Found by

An independent tester of writes.

## How it showed

After the delivery, the bind-mounted folder was empty.

## Cause

The removal crossed mounts.

## Fix

It stops at them. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`delivered_output_is_deleted_even_if_read_only_but_a_disk_inside_it_keeps_its_files` in `tests/cli/run_output.rs`.
