# A test of routers forbade a failover

Area: testing. State: fixed.

## How it showed

`routers::an_artist_shares…` failed in two whole runs of the CI on overloaded machines. The relayed laptop had served reads that the test expected of the mirror.

## Cause

A reader leaves a peer that is silent for 70 ms, as it should. So the test assumed that no process waits that long for a core.

It did not fail in 12 copies on two cores beside ten busy loops, where no peer was ever silent. Beside 24 loops that ran in bursts of 300 ms, readers found a peer silent seven times, but those ten copies were stopped before their end.
Pausing the mirror makes the laptop serve every time. That this is what happened in the CI is inferred.

The test also never met its premise. It said that the reader knows one copy to be relayed, but a publisher comes last anyway, so the reader had not dialed it.

## Fix

The mirror is paused for the first file, which so comes through the relay. After that a whole file must come from the mirror. One that uses the laptop fails the test, unless it took long enough to hold a silence.
`a_copy_that_is_known_to_be_relayed_serves_only_while_the_direct_one_is_silent`, among the scheduler's stories, has the exact counts on a clock of its own.
