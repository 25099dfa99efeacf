# Reads waited 4 s for a relay that was back

Area: network. State: fixed.

## Found by

The independent check of faults, [once on idle cores](../runs-on-idle-cores.md#random-faults-on-the-last-code) and [once on busy ones](../eighth-audit.md#what-failed). Neither seed showed it again, and the records are gone.
So the causes below were found by reading, and matched to those runs only by their times.

## How it showed

Reads waited 3.8 to 4.8 s beside a majority: while relays were killed and paused, after a reader lost one relay and then the other, and after both had been dead for 13 s.

## Causes

1. If a call broke after the relay had put it through, the caller went on trying to meet the device directly. That takes 3.5 s to fail. Only then did the call count as failed, and the relay was called again 0.4 s later. With the other relay away, that is 3.9 s.
2. A peer's pause between dials to a dead relay grew to 5 s, even while its readers were calling.

## Fix

A broken call is repeated after 0.4 s, and its meeting goes on beside that. A peer that has had a reader in the last minute pauses for at most 1 s, unless the relay said that it has no room.

Idle peers keep the 5 s. At 1 s, 30,000 of them would send a dead relay's machine 40,000 dials a second, and a grantor may share that machine. So a first reader of an idle peer can still wait that long after all its relays were away.

The audit had guessed that reads stayed queued at a peer that was being dialed. They do not: a dial counts as silent after 50 ms, and its reads move. Only a read that has no other copy, or names its peer, waits for the dial. The checker makes both kinds.

## Tests

`routers::a_call_that_breaks_at_the_relay_is_repeated_while_its_meeting_lasts` in `tests/cli`, which failed without the fix, and `only_dials_that_a_relay_never_confirmed_add_to_the_pause` in `crates/wire/src/reach/standby.rs`.
The independent check's profile `relays` then passed with seeds 9501 and 9633, as it also had just before the fix.
