# A peer whose task had died would have looked healthy

Area: serving. State: fixed.

## Found by

An independent reviewer of the code, by reading. No input is known that makes such a task panic.

## How it showed

It did not show on a running peer.

## Cause

The tasks that refill, accept and follow removals were spawned and never looked at.

## Fix

A panic in any of them ends the run, and `serve` exits 1.

## Test

`crates/peer/src/vitals.rs`, `a_task_that_panics_is_noticed_and_one_that_ends_is_not`. It plants the panic, so it does not show the whole way to the exit code.
