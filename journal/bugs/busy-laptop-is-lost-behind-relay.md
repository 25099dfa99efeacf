# Busy laptop is lost behind relay

Area: network. State: open.

## Found by

An independent tester of reading.

## How it showed

Two readers fill a laptop's uplink of 1 Mbit/s, which has a queue of 1.5 s. A third, through the relay, exits 6 after 5 s with "no serving peer is reachable". With a direct path it waits and reads. docs/relays.md names just such laptops.

## Cause

Not traced. The likely ones are `model/src/relay.rs`, `ANSWER_LIMIT`, which gives the peer 2 s for a new leg, and `wire/src/tls/mod.rs`, `HANDSHAKE_LIMIT`. This comes from reading the code.

## Fix

None yet.

## Test

`scripts/known-bugs/reading/busy-laptop-is-lost-behind-relay.py` shows it.
