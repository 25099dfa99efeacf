# Closing the terminal of `serve` forfeited 48 units

Area: serving. State: fixed.

## Found by

An independent tester who worked as a studio would.

## How it showed

A capability that was being read had 40 served and 48 forfeited. After SIGTERM it had none forfeited.

## Cause

SIGHUP was not caught, so it was a crash.

## Fix

A hang-up stops a process as SIGTERM does. One that the caller ignores stays ignored, or `nohup` would stop working.

## Test

`tests/cli/outputs.rs`, `a_hang_up_gives_units_back_unless_it_is_ignored`.
