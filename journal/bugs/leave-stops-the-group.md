# A large `leave` stops the group

Area: access. State: fixed.

## Found by

An independent tester of teams and links.

## How it showed

A device that had given 48,000 roles left. The group answered nobody for over 5 s.

## Cause

A removal ended one slice of roles for each repeat by its sender. A leaver cannot repeat, so its one entry ran every slice.

## Fix

[The group carries on every removal by itself](../reach-of-an-ending.md#large-removals).

## Test

`the_group_finishes_a_large_removal_by_itself_and_one_receipt_counts_every_slice`, in the ledger's `endings/reach.rs`.
