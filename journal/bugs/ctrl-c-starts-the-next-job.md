# Ctrl-C in a loop of jobs started the next one

Area: mount. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

The script went on, and exited 0.

## Cause

`run` exited with 130. Bash stops only if its child died of SIGINT.

## Fix

`run` cleans up, and then dies of it. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`ctrl_c_ends_a_loop_of_jobs_also_if_the_command_has_left_the_terminals_group` in `tests/cli/run.rs`.
