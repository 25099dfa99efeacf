# Python stayed denied after its device was admitted again

Area: python. State: fixed.

## Found by

An independent tester of reading.

## How it showed

A member was taken out of its team and put back. `cat` worked, but a running program still got `DeniedError`.

## Cause

A gateway takes a revocation as final, and Python kept it.

## Fix

A gateway that has said so is stopped, and the request goes once to a new one.

## Test

`python/tests/test_teams.py`, `test_a_member_that_is_admitted_again_reads_again`.
