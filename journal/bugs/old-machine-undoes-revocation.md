# One old disk of three undid an acknowledged revocation

Area: grantors. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A stopped grantor's home was copied to a new machine. A revocation was acknowledged while a second member was down. The old machine and
that second member were then started alone, and elected a leader. With all three back the capability was live, and its holder read.

## Cause

The old machine had not rebooted, so its witness still matched its disk, and that was the whole proof.

## Fix

The members remember each other's newest start, and refuse an older one: see [starts](../starts.md), which also has the cost.

## Test

`crates/grantor/tests/group/moved.rs`, the searches with `moves` in `testing/state-search/tests/recovery.rs`, and the simulation's `MovedHome`.

## Tried and dropped

Comparing starts only when a connection opens. In a group of 5 a candidate that missed the move counts the old machine's vote before it
meets the member that knows, and connections outlive a recovery.
