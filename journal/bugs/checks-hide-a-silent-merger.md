# A peer stays with a silent merger while its checks are answered

Area: grantors. State: fixed.

## Found by

Seed 55 of `scripts/next-release.py --simulate 100`. With no fault left, a peer refused reads after 1.5 s, saying that the grantors were overloaded.

## Cause

The peer had just been seated at a merger, itself, and no batch that it sent that way was answered. A link gives up its merger when the leader answers a ping while a batch is owed. But the waiting reads made the peer send a check every 42 ms, the leader answered each, and so no ping was ever due.

Why that merger passed nothing on is not traced.

## Fix

An answered check counts as such a pong once a batch has been owed for half a second. A real pong still acts sooner. Acting at once on a check was not tried.

## Test

That seed, which CI plays. There is no test of the link by itself.
