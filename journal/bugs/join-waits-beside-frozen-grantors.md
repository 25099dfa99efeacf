# A join waited two minutes though a grantor said that there was no majority

Area: network. State: fixed.

## Found by

An independent tester of the core.

## How it showed

With two of three grantors frozen, `join` failed only after 120 s.

## Cause

A dial that times out looks like a crowd, and [a join that has met a crowd](joins-give-up-in-the-queue.md) kept its two minutes whatever it heard later.

## Fix

It ends once the grantors that answer have denied their majority for 6 s on end, unless one has said that it has no room. A shorter denial, as from an election in a crowd, does not end it.

## Cost

A join can give up beside a majority if one grantor is cut off from the others while those are too crowded to answer. A repeat is safe.

## Test

`a_join_beside_frozen_grantors_ends_once_the_third_has_denied_its_majority_for_six_seconds` in `crates/link/tests/stories.rs`.
