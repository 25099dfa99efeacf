# The simulation's checker wanted units in a record that never gets any

Area: testing. State: fixed.

## Found by

The simulation, in seed 1382.

## How it showed

A revoked capability with a count of 0 had "lost some of its count of 700".

## Cause

The checker was wrong. A delegation took several entries, and its parent's revocation reached one record between them. Such a record counts as issued and then revoked, and gets no units, as `docs/architecture.md` says and as release 0.4 does. The checker knew that only of delegations whose answer was lost.

We first suspected the checker's new rule for renewals. The seed does not touch it.

## Fix

A count may be exactly 0 only if the capability is revoked, its delegation took several entries, a revocation that covers it was asked for before the answer came, and no top-up of it succeeded. Every other check applies to it, so nothing may have been served under it.

Seeds 1305 and 1347 later showed a second mistake. The checker let a delegation be undone only once. But one that reserves units is undone whenever reads have taken them by its last entry, and its repeat begins again if they have come back. So it may now leave one more set of empty, revoked records for each read that has drawn on the parent since it was asked for. That is milder than before. The bound on pooled delegations, which found [a real bug](delegations-undo-each-other.md), is unchanged, and so is that on children with units.

## Test

`only_a_record_that_was_revoked_while_it_was_issued_may_lack_its_count` in `testing/sim/src/checker.rs`.
