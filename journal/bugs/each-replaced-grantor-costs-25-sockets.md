# Each replaced grantor costs the leader 25 sockets

Area: grantors. State: open.

## Found by

A [second independent tester of the core](../testers-after-0-8.md), on release 0.8.

## How it shows

The leader dials every grantor that was ever removed, for ever, with 25 sockets for each. Ten grantors are replaced one by one, as the manual says, and their machines are destroyed. So their addresses no longer answer. The leader's open files grow with each.

## Cause

From reading release 0.8. `notify_removed` (`crates/grantor/src/members/upkeep.rs`) dials every tombstone's last address every 2.5 s with no back-off, and each dial opens up to 25 sockets.

## Fix

None has been tried yet. The rule that a fix must keep:

> All that a process keeps is counted against a bound, or has an end that comes by itself.

## Test

`scripts/known-bugs/grantors/each-replaced-grantor-costs-25-sockets.py` is expected to fail.
