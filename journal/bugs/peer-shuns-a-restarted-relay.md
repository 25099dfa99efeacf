# A peer kept away from a relay that had restarted

Area: network. State: fixed.

## Found by

An independent check of faults under load.

## How it showed

After one outage of 4 s, each restart of 0.2 s cost readers 2.8 to 4.3 s.

## Cause

The peer kept its back-off unless its last connection had lasted 7.5 s.

## Fix

The back-off counts only dials that the relay never confirmed. The same restarts cost 0.11 to 0.28 s. A relay that confirms and hangs up is dialed about ten times a second.

## Test

`only_dials_that_a_relay_never_confirmed_add_to_the_pause` in `crates/wire/src/reach/standby.rs`.
