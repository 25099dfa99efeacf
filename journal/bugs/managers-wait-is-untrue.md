# A manager's wait ends while units are out

Area: access. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A manager's `remove --wait` said "after waiting: 0", while a paused peer had 48 units.

## Cause

The receipt counted everything, but the wait only what the asker may revoke. A manager may revoke nothing.

## Fix

A manager's wait sees the whole [reach](../reach-of-an-ending.md) of a member's removal.

## Test

The ledger's `endings/random_waits.rs`.
