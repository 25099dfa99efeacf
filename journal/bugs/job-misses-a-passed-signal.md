# A job once missed the signal that `run` should pass on

Area: mount. State: fixed.

## Found by

A run of all Rust tests, at a load of about three times the cores.

## How it showed

In `a_job_that_was_asked_to_stop_keeps_its_output_privately_and_a_warned_one_delivers`, a shell sets a trap and sends `run` a SIGTERM. Once its trap did not run, and it went on for two minutes. Nothing was delivered.

## Cause

The fault is bash 5.2's. If a trap comes due while it parses a `$(...)`, it says "unexpected EOF while looking for matching `)'", and goes on without the trap. The test's signal arrived at its `$(seq 1200)`, and its stderr is discarded.

A Python parent that only sent the signal back, with no Countdown, showed that with bash 5.2.15 on a loaded machine:

| The loop after the `kill` | Runs | Traps lost |
|---|---|---|
| `for _ in $(seq 12)` | 20,257 | 23 |
| `for _ in {1..12}` | 6,219 | 0 |

The test itself was not seen to fail again, so that this was its one failure is inferred.

## Fix

The test counts with `{1..1200}`. Its signals, limit and assertions are the same.

## Test

That test.
