# `run` saw no leftover process under an outer `/proc`

Area: mount. State: fixed.

## Found by

An independent tester of what release 0.6 assumes about other software.

## How it showed

Under `unshare -pf` it delivered half a file, and exited 0.

## Cause

It compared the ids of two namespaces.

## Fix

It translates them with `NSpid`, and fails if `/proc` does not list it. See [the rule](../a-job-that-ended-by-itself.md).

## Test

`leftover_writers_are_awaited_through_a_chain_and_under_an_outer_proc` in `tests/cli/run_output.rs`.
