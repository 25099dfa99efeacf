# Hung follower gives old routes

Area: grantors. State: open.

## Found by

An independent tester of the core.

## How it showed

One follower's disk hangs, and the publisher restarts at another address. From 5 to 11 of 20 entitled `cat`s exit 6, "no serving peer is reachable".

## Cause

`applied_routes`, as above. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/grantors/hung-follower-gives-old-routes.py` shows it.
