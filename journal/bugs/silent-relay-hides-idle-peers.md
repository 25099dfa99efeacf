# A relay that never rang hid its idle peers

Area: network. State: fixed.

## Found by

An independent tester of the core. It had been described as a limit.

## How it showed

With two relays, of which the device's first answered pings and put no call through, a caller had not reached the device after a minute.

## Cause

An idle device stood by at one relay, and at a second only once it had been rung.

## Fix

A device stands by at all of its own relays, which are at most three. It asks the group for the list, at most once a minute in the long run, while one is missing or it has no second.

The cost is up to three idle connections and their pings for each serving device, where there was one.

## Test

`tests/cli/relays.rs`, `a_relay_that_answers_but_never_rings_hides_no_idle_device`.

## Tried and dropped

Having the device call itself now and then. A relay knows who calls, and could ring only then.
