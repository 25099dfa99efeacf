# A killed Python lender's loan stayed live

Area: python. State: fixed.

## Found by

A reading of the manual, which stated it as a limit.

## How it showed

A program was killed inside `with countdown.delegate(...)`. The job read on until somebody revoked its capability.

## Cause

Only the block's exit revoked, and a killed process runs none.

## Fix

Each block starts a shell in a session of its own. That waits for the end of a pipe which the lender holds, and then runs `countdown revoke`. An ordinary exit revokes as before, and kills the shell.

No capability may end by a clock, and the home's next command may never come. The price is one shell and three descriptors for each open block.
At first the shell tried once, so the loan stayed if no majority answered just then. It now repeats the command for as long as that exits with 6.
The loan [still stays if the shell dies too](lost-lender-keeps-its-loan.md). A fork of the lender holds the pipe for as long as it lives.

## Test

`test_a_lender_that_is_killed_still_revokes` and `test_a_killed_lenders_loan_is_revoked_once_a_majority_answers`, in `python/tests/test_processes.py`.
