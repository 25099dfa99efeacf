# A command in a copy of a home ended its live loans

Area: python. State: fixed.

## Found by

[An independent tester of the writer's side](../testing-the-writers-side.md), before release 0.8.

## How it showed

A program lent a capability to its own device, and copied its home into a worker's container. The worker's first command revoked the loan, and exited with 4. Release 0.7 did not.

## Cause

[A loan's file](lost-lender-keeps-its-loan.md) was copied, and its lock was not.

## Fix

The file holds its own inode and time of birth. One that has neither is a copy, and is left alone. So a lost loan is not ended by a home that has since moved to another disk. A snapshot of the disk keeps both numbers, and still passes for the home.

## Test

`test_a_copy_of_the_home_leaves_a_loan_to_its_lender` in `python/tests/test_processes.py`.
