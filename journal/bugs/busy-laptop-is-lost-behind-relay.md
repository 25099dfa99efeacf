# Busy laptop is lost behind relay

Area: network. State: fixed.

## Found by

An independent tester of reading.

## How it showed

Two readers fill a laptop's uplink of 1 Mbit/s, which has a queue of 1.5 s. A third, through the relay, exits 6 after 5 s with "no serving peer is reachable". With a direct path it waits and reads. docs/relays.md names just such laptops.

## Cause

Each call uses up the laptop's idle leg, and its next leg takes three round trips through the full uplink. After 2 s the relay said that the laptop was absent, although it was carrying that laptop's bytes.

## Fix

The relay keeps a caller waiting while it hears the device on other calls, and says so. The reader takes that for a crowded path: see [time on a crowded path](../time-on-a-crowded-path.md).

## Test

`a_caller_waits_for_the_next_leg_of_a_device_that_is_heard_on_another_call` in `tests/cli/relays.rs`.
