# A link that runs out makes rclone empty the files that it already has

Area: people. State: fixed.

## Found by

An independent tester of the fixes to rclone, `get`, `run` and Python.

## How it showed

rclone has copied a link whole. A second `rclone copy --multi-thread-cutoff 64M` runs out of reads after the listing. It exits 1, and each good file whose HEAD was refused is left with 0 bytes.

docs/gateway.md says only that the GET of such a file fails. With `--backup-dir`, rclone moves all those good files out of DEST. With `--max-size 100M` or `--min-age 1h`, it still passes over them and exits 0.

In release 0.6 too: no. It came with f77a083c.

## Cause

`RcloneSizes::answer` says that a refused file has 200 MiB and the present date, so rclone takes its own copy for a stale one. A copy in several streams empties the old file before its first GET. The stand-in stays below only the default cutoff. 3 of 3.

## Fix

The stand-in is deleted, as rclone acts on any size that is made up. So [its bug](rclone-skips-refused-files.md) is open again.

## Test

`a_count_that_runs_out_spoils_no_copy_of_rclones_and_a_top_up_ends_the_refusal` in `tests/cli/portal/rclone.rs`.
