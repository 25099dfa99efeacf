# Laptops took up to a minute to find a relay that had moved

Area: network. State: fixed.

## Found by

An independent tester of the core.

## How it showed

The only relay was down for 70 s, and started at a new address. Laptops were back 21 and 22 s later, where the manual says some seconds.

## Cause

A peer learns of a new address only by asking the group, and the pause between its questions had grown to 60 s.

## Fix

While the group lists relays and none has the peer, the pause is 5 to 10 s.

## Cost

While all relays are down, 30,000 laptops would ask about 4,000 times a second, not 700. A group with no relay is asked no more than before.

## Test

`only_a_device_that_has_lost_all_its_relays_keeps_asking_often` in `crates/wire/src/reach/standby.rs`. The tester's script takes too long for CI.
