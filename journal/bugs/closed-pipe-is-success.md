# A closed pipe turned a failure into exit 0

Area: command. State: fixed.

## Found by

An independent reviewer of the code.

## How it showed

`share --wait 2>&1 | head -1` exited 0 with its only mirror off, and `revoke --wait` with 26 units on a frozen peer. A watch ended with 0 at its next version.

## Cause

Every print could fail with `?`, which skipped the rest of the command, and any broken pipe was then taken for a reader that had seen enough.

## Fix

Printing cannot fail. What was not written is judged once, at the exit, after the command's own outcome. See [outputs](../outputs.md).

## Test

`tests/cli/outputs.rs`: `no_failure_becomes_a_success_and_a_lost_result_is_a_failure`, `a_command_that_prints_before_its_verdict_still_gives_it` and `a_watch_goes_on_publishing_whatever_becomes_of_its_output`.
