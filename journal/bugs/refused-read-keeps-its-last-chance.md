# A read that every peer refuses can last 11 s

Area: reading. State: fixed.

## Found by

The story that was written for the last change to `has_expired`, and a seed of the simulation in which a read took 12 s.

## How it showed

A backlog had got on for 3 s when both of its peers lost the majority. The last read ended after 11 s, where 10 are promised.

## Cause

A read lost its last chance only if it was stranded when the tick looked. We infer that the oldest read, which asks the peers again in turn, was at one of them at every tick. In the seed, replies to other leaves also counted as progress for a cancelled request.

## Fix

A read that was refused in the last second has no last chance either, and a cancelled request gains time only from a reply that is arriving. The story is `a_backlog_that_had_got_on_earns_no_last_chance_once_every_peer_turns_it_away`. The second cause has none.
