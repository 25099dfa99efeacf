# Put wait checks every version

Area: writes. State: fixed.

## Found by

An independent tester of heavy loads.

## How it showed

Under a grant of the whole share, `put --wait` of 100 bytes has the mirror look at every version that it holds: 4 s of processor time for 5,000 frames and 40 versions. Frame by frame, that grows as the square. In a farm of 200 jobs, waits rose from 3 s to 36 within four minutes.

## Cause

`wait.rs`, `wait_and_find_unmirrored`, sets `checks_all` by the grant's paths. `tended.rs`, `start`, then sets `owes_check` if the mirror had begun on that version. This comes from reading the code.

## Fix

A wait names only the delivered files, and the mirror is asked just about those. That came with the mending of `--wait`. This script is heavy, so nobody had played it since.

## Test

`tests/cli/writes/load.rs`, `jobs_that_wait_together_are_each_answered_for_their_own_files_and_ask_for_no_check`.
