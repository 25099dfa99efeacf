# A peer's start stopped the group

Area: grantors. State: fixed.

## Found by

An independent tester of capabilities, counts and rights.

## How it showed

A member appointed a stopped peer to 4,096 frames of each of 400 shares, within its quota. When the peer started, each leader took over 20 s for that entry, and never committed it.

## Cause

The index from paths to mirrors had only running peers. So a start put every item of every appointment into it, here 1.6 million, and a stop took them out.
`remove`, `mirror deny` and `revoke --holder` took them out in one entry too.

## Fix

The index has every appointed peer, and an answer for routes leaves out those that are stopped. A start or stop changes one address.
An appointment that ends is only marked, and each later command takes about one scope's worth of marked items out. That is as much as a command can put in, so memory stays within what the quotas allowed at once.

No entry's result depends on the index, so it is no longer stored. It is built as a snapshot is read, and what earlier formats stored in its place is passed over. Their entries get faster too.

The leader also went through all of a peer's lines once for each appointment that ended. It now does so once for the peer.

## Test

In `crates/ledger/tests/ledger/bounds/mod.rs`: `a_peer_starts_stops_and_loses_its_appointments_with_no_work_for_their_paths` and
`routes_follow_appointments_that_ended_together_and_a_ledger_that_was_read_back`. With the tester's script, the slowest revocation during the start took 0.1 s.

## Tried and dropped

These were weighed and not built. Indexing a start in slices leaves a running peer out of routes meanwhile, and a peer that keeps restarting keeps the slices going.
Indexing only small appointments does not help ordinary mirrors, which have hundreds of items.

## Cost

A stopped peer's appointments now take memory in the index, and steps in a search for routes.
