# A grantor that was cut off handed out an old version

Area: grantors. State: fixed.

## Found by

An independent tester of the core.

## How it showed

One follower lost the other grantors. 15 s after `share --wait`, 6 or 7 of 20 runs of `get` under a following capability copied the old version, with exit 0.

## Cause

A replica skipped catching up for routes exactly when it knew that it had no majority.

## Fix

Routes that name a version always wait for a majority, so the device's link moves to a grantor that has one.

The cost: with no majority at all, a new program cannot start under a following capability, although peers may still hold units for it.

## Test

`a_grantor_that_is_cut_off_gives_no_old_version_and_no_old_route` in `crates/grantor/tests/group/subscribers.rs`, and `with_no_majority_only_a_pinned_capability_gets_routes` beside it.

## Tried and dropped

Marking the answer as doubtful. A follower could not use it anyway, and the link already leaves a grantor that owes an answer and has no majority.
