# A Python lender's loan stays live if its home is lost

Area: python. State: open.

## Found by

[The fix for a killed lender](killed-lender-keeps-its-loan.md), which left it.

## How it showed

A container is killed while its program is inside `with countdown.delegate(...)`. The job reads on, within its count, until somebody revokes the loan.

## Cause

Only processes beside the lender know that the loan belongs to a block, and none is left.

## Fix

It is mended where the home outlasts the lender. Every delegation already has a file in the home, which its sender keeps locked, and the home's next command revokes one whose lock is free. A loan now keeps that file. The hidden command `delegate-loan` sends the locked descriptor through a socket, and the block holds the socket's other end. So the block itself holds the lock, with no gap and no further process, and Python need not know where the home is.

A long-lived `delegate` that held the lock was considered. A scheduler that signals every process of a job would then have ended the loan under a block that was still running.

The cost is one more command to the grantors for each block, sent beside its revocation. [A copy of the home](copied-home-ends-a-live-loan.md) leaves the loan alone. A snapshot of its disk, or a machine that shares it without locks, finds the lock free and revokes a loan that is in use. That errs toward ending access.

Nothing can mend a home that never runs again. The grantors cannot tell it from one that is cut off, and no capability may end by a clock. The count still bounds the loan.

## Why the rest has no fix

The grantors get the same messages from a home that is lost as from one that is cut off for an hour: none. Ending the loan for silence is a lease by time, which the system rules out, and it would end a cut-off lender's loan in the middle of its job.

## A second reading

Agreed. Ending the loan when a connection closes needs no clock, but a cut or a restart of the grantors closes it too. Suspending it instead would stop reads while the grantors are away.

## Test

`test_a_loan_ends_at_the_homes_next_command_if_all_its_lenders_processes_are_lost` in `python/tests/test_processes.py`.
`scripts/known-bugs/grantors/lost-lender-keeps-its-loan.py` is expected to fail.
