# With no majority, `grantor add` took 126 s to say so

Area: grantors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

The command gave no answer for over two minutes.

## Cause

It always waited, since the grantor that is added may be the member that the majority lacks.

## Fix

It waits only if that grantor is in the roster.

## Test

`a_newcomer_is_soon_told_that_there_is_no_majority` in `crates/grantor/tests/group/trouble.rs`.
