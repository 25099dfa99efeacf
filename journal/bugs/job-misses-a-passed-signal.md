# A job once missed the signal that `run` should pass on

Area: mount. State: open.

## Found by

A run of all Rust tests, at a load of about three times the cores.

## How it showed

In `a_job_that_was_asked_to_stop_keeps_its_output_privately_and_a_warned_one_delivers`, a shell sets a trap and sends `run` a SIGTERM. Once its trap did not run, and it went on for two minutes. Nothing was delivered.

## Cause

It is not traced. Reading `signals.rs` showed no way to lose the signal. It arrives while the shell begins a command substitution, so the shell may have lost it.

## Fix

None has been tried.

## Test

That test, which nearly always passes.
