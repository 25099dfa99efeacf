# Hung follower gives old routes

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

One follower's disk hangs, and the publisher restarts at another address. From 5 to 11 of 20 entitled `cat`s exit 6, "no serving peer is reachable".

## Cause

A follower answered questions for routes from its own ledger whenever it heard a leader. Nothing told it that it was behind.

## Fix

Each beacon carries the leader's applied position. A follower that has lacked such a position for 50 ms catches up before it gives routes, and tells the device's ping that it is out of step, so the device moves on. Without a majority it still gives what it has.

## Test

`a_follower_whose_disk_hangs_gives_no_old_routes` in `crates/grantor/tests/group/trouble.rs`.
