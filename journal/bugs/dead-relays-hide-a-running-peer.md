# Dead relays hide a running peer

Area: network. State: fixed.

## Found by

An independent tester of mirrors and the operator's tools.

## How it showed

With three of five relays down, one peer in ten cannot be reached through the other two.

## Cause

`own_relays` picks a peer's relays by their keys, so that its callers pick the same ones with no word from it. It picked three, running or not.

## Fix

It picks eight. The peer stands by at the first three that work, and callers try all in turn.

Naming all of up to 64 relays in every route was rejected for its size. So in a group with more than eight, a peer is still hidden if all of its own eight are down.

## Test

`a_peer_is_reached_through_its_last_choice_when_the_other_relays_stop` in `tests/cli/relays.rs`.
