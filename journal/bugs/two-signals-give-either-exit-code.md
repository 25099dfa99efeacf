# A run that got two signals ended with either's exit code

Area: mount. State: fixed.

## Found by

CI, in one run of `ctrl_c_at_a_terminal_reaches_the_command_once`. The fix of [the cancelled job](cancelled-job-delivers-half.md) had brought it.

## How it showed

The command took a Ctrl-C and went on. `run` was then sent SIGTERM. It died of SIGINT, where it usually exited with 143.

## Cause

Each handler wrote its signal into one cell, which was meant to hold the latest. Handlers run on any thread, so on a busy machine that of the earlier signal can finish last. This comes from reading: the race itself was not repeated.

## Fix

Each signal has a flag, and a fixed order decides among those that came: TERM, HUP, QUIT, INT. Ctrl-C is last because an interactive command can take it and go on. Making the test wait between its signals would have hidden the race from the test alone.

## Test

`the_exit_code_of_a_stopped_run_does_not_depend_on_the_order_of_its_signals` in `tests/cli/run.rs`. It gives both orders for certain.
