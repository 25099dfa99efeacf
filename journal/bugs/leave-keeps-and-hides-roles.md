# `leave` keeps the leaver's second administrator, and names no role

Area: access. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

An administrator invited its second device with `--admin`, and left. That device kept the role if it was the oldest administrator left. Other roles ended with no word, and a founder's leave demoted all administrators but one.

## Cause

The oldest administrator stood in as the remover, whose roles always stay. The leaver can ask nothing afterwards, and its answer held only a count.

## Fix

[A leave has no remover](../reach-of-an-ending.md#leaving), and its answer names the roles.

## Test

`a_leave_keeps_no_administrator_of_the_leavers_and_is_refused_if_none_would_remain`, in the ledger's `endings/reach.rs`.
