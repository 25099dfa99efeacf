# A team's wait misses a member that has just left

Area: access. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A member ran `leave` while a paused peer held 48 units of its own grant. `remove --team --wait` said 0.

## Cause

The removal took only the present members.

## Fix

A team's [reach](../reach-of-an-ending.md) includes what is still out for its removed members.

## Test

The ledger's `endings/random_waits.rs`.
