# Ctrl-C did not reach a job under `timeout`

Area: mount. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

The job ran to its end, and was published.

## Cause

`run` assumed that the terminal had signalled the command too. `timeout` makes a group of its own.

## Fix

It holds a signal back only if the command is in its own group. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`ctrl_c_ends_a_loop_of_jobs_also_if_the_command_has_left_the_terminals_group` in `tests/cli/run.rs`.
