# A co-owner that had repeated `mirror add` took the mirror with it

Area: access. State: fixed.

## Found by

An independent tester of the core.

## How it showed

A delivery script ran the studio's `mirror add` again, to wait for the copy. The contractor's removal then ended the mirror. Release 0.4 did not have this.

## Cause

Each appointment replaced the giver.

## Fix

An appointment that is repeated with the same paths gains a giver, and ends only with the last. Two tests that took a mirror over by repeating its appointment now dismiss it first.

## Test

`crates/ledger/tests/ledger/endings/roles.rs`, `a_mirror_that_two_owners_asked_for_ends_only_with_both`, and the random test beside it.

## Tried and dropped

Keeping the first giver. Then the studio could not take over a contractor's mirror before removing it.
