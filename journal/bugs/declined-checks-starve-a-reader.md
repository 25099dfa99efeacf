# A reader starved while its checks were declined

Area: counts. State: fixed.

## Found by

An independent tester of the core.

## How it showed

Of five grantors, a peer reached one follower, which reached only the leader. Refills passed, but no round of checks could end. A reader got 0 of 400 reads a second. Release 0.5 served 392.

## Cause

A line with free units beyond its allowance asked the log for nothing, and only repeated its check. Every test of failing checks had cut the log too.

## Fix

While checks fail, [reports renew the allowance](../renewing-through-the-log.md). In the same cut, the reader then got 379 reads a second, with a p99 of 10 ms.

## Test

The budget's stories: `a_reader_whose_checks_fail_is_served_through_the_log_until_they_work_again`, and 500 random histories in `nor_does_one_whose_reserves_only_the_log_renews`. Both failed without the fix.
