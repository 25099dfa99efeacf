# `prune` deleted the records of a version that was about to be published

Area: pruning. State: fixed.

## Found by

An independent tester of the operator's tools.

## How it showed

A second owner's `prune` reached a mirror between the offer and the publication. `share` exited 0, and with the publisher off even unchanged files gave exit 6.

## Cause

The ledger keeps a version only from its publication on.

## Fix

A mirror spares the last version that it was offered, until the ledger's newest changes.

## Cost and limits

It remembers that only while it runs, and only for one offer.

## Test

`a_prune_between_the_offer_and_the_publication_leaves_the_offered_records` in `tests/cli/on_demand/offers.rs`.
