# A killed `submit` takes a colleague's change for its own

Area: writes. State: fixed.

## Found by

The author of [exact bases](../exact-bases.md), by reading.

## How it showed

Two artists make one fix. The second's `submit`, which has other changes too, is killed behind its commit. A backup then undoes the fix, and `submit` exits with 0.

## Cause

A copy may take back its own changes. Only the receiver's reply said that some were repeats.

## Fix

The group keeps that fact with the delivery's name. See [exact bases](../exact-bases.md#what-the-group-answers).

## Test

`editing::bases::a_submit_that_never_heard_of_its_commit_learns_whether_a_colleague_came_first`.
