# Run cannot use overwrite

Area: mount. State: fixed.

## Found by

An independent tester of a studio with several Unix users.

## How it showed

A retake has a new grant with `--overwrite`. `run` exits 2, and advises `--replace`, which it does not have.

## Cause

`put.rs`, `Outbox::deliver` passes no options. This comes from reading the code.

## Fix

The error gives the `countdown put` of the kept output, and the receiver advises `put --replace`. That works as given.

`run` gets no new option. Nor does it replace files by itself under `--overwrite`: a late job would then undo an artist's fix, where release 0.6 refused it.

## Test

`tests/cli/writes/mod.rs`, `a_retake_that_run_may_not_deliver_is_delivered_as_its_error_advises`.
