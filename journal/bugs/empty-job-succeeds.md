# A job that delivered nothing succeeded

Area: writes. State: fixed.

## Found by

A tester that played a studio's week from the manual alone.

## How it showed

A job wrote its frames where its scene file said, outside `$COUNTDOWN_OUTPUT`. `run --output` exited with 0, which says that the node may be destroyed. In release 0.7 too.

## Cause

A `put` of an empty folder has nothing to refuse.

## Fix

`run --output` and Python's `delivery` exit with 2, or raise `ValueError`, if the folder holds no file. Folders do not count, as the manual's own example makes one before its tool runs.

A job that may have no output must now leave a file, such as its log. A job that writes some files there and others elsewhere still succeeds, since nothing says what it meant to write. A plain `put` of an empty folder succeeds as before: its user named that folder.

## Test

`a_job_that_leaves_no_file_fails_and_an_empty_file_is_enough` in `tests/cli/run_output.rs`, and `test_a_block_that_leaves_no_file_fails` in `python/tests/test_deliveries.py`.
