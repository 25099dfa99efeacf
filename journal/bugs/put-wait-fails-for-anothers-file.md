# Put wait fails for anothers file

Area: writes. State: fixed.

## Found by

An independent tester of heavy loads.

## How it showed

The owner deletes one job's bad frame before the mirror has it, and has not yet shared. Another job's `put --wait` under the fleet's grant exits 6, though the mirror has its frame.

## Cause

`session.rs`, `on_frame`: `AwaitMirrors` waits for all of the capability's paths. This comes from reading the code.

## Fix

A wait names only the delivered files, and the mirror is asked just about those. That came with the mending of `--wait`. This script is heavy, so nobody had played it since.

## Test

`tests/cli/writes/load.rs`, `jobs_that_wait_together_are_each_answered_for_their_own_files_and_ask_for_no_check`.
