# After a top-up, an rclone that sends no HEAD stays refused

Area: people. State: fixed.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

A link runs out during `rclone copy`, and is topped up. `rclone copy --http-no-head` and `rclone copyurl` then get 428 for the missing files, however often they are run. A plain `rclone copy` or `rclone lsl` of the folder ends that.

docs/gateway.md: the 428 is for a file whose size rclone has wrong, and lasts until rclone lists its folder again. These runs were told no size, and the first does list the folder. `--http-no-head` is also the way out of [a stopped portal](rclone-skips-files-of-a-stopped-portal.md).

In release 0.6 too: no. It came with f77a083c.

## Cause

`RcloneSizes::check` refuses every GET by any rclone of a URL that is `Told::StandIn`, also one with no range. Only a HEAD of that file clears the note. 3 of 3.

## Fix

A gateway or portal no longer remembers what it told rclone. So [a mount cuts a grown file](rclone-mount-cuts-a-small-file.md) again.

## Test

`a_count_that_runs_out_spoils_no_copy_of_rclones_and_a_top_up_ends_the_refusal` in `tests/cli/portal/rclone.rs`.
