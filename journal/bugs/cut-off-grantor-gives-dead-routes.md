# A grantor that was cut off handed out dead routes

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

After the only peer had restarted at another port, 3 to 8 of 20 runs of `cat` exited 6, while a majority and the peer were well.

## Cause

A replica with no majority answered routes at once from what it had applied, so the device never left it.

## Fix

It now waits as for any query, and a device that reaches a majority leaves meanwhile. Only in place of "no majority" does it give a pinned capability the old routes.

The cost: with no majority at all, a new program's first read takes a second longer.

## Test

`a_grantor_that_is_cut_off_gives_no_old_version_and_no_old_route` in `crates/grantor/tests/group/subscribers.rs`.
