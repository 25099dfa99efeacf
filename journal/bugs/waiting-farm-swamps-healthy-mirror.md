# Waiting farm swamps healthy mirror

Area: mirrors. State: fixed.

## Found by

An independent tester of heavy loads.

## How it showed

One of two mirrors is off. 200 jobs each `put --wait` one frame into 50,000. The healthy mirror takes 52 s of processor time, and grows from 118 to 865 MiB. With 500 jobs and 150,000 files it takes 208 s and 1.3 GiB. "The work of each request is bounded" (docs/limits.md).

## Cause

`receiver/src/inbox.rs`, `await_mirrors`: when the common wait fails, all writers ask at once. `mirror/src/upkeep.rs`, `has_files`, loads a manifest of the whole grant for each, with no bound. This comes from reading the code.

## Fix

The common wait says which files lack a mirror, so no writer asks alone. The mirror is asked only about the delivered files. See [What a delivery may cost](../what-a-delivery-may-cost.md).

## Test

`tests/cli/writes/load.rs`, `jobs_that_wait_together_are_each_answered_for_their_own_files_and_ask_for_no_check`. It checks each writer's answer, but does not count the mirror's work.
