# `remove --wait` misses top-ups that ended with the leaver

Area: access. State: fixed.

## Found by

Independent testers of the core, and of teams and links.

## How it showed

The leaver had made another device an owner, which had topped up a following grant. Or a member of a removed team had topped one up. The wait said 0, and a cut-off peer then served 48 reads of the top-up.

## Cause

The wait looked for debts whose giver was the device or team that the command named.

## Fix

A removal [records each count that it lowered](../reach-of-an-ending.md), whoever gave the top-up.

## Test

The ledger's `endings/random_waits.rs`.
