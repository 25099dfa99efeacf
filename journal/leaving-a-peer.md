# When a reader leaves a peer

**Partly replaced.** This is the first design. [One read path](one-read-path.md) keeps its pings, and replaces `patient()` and most of its timers.

Readers of a dead peer should be on a mirror within 100 ms. But a request sent to two peers can cost
two units, and a reader with a count of 10 must get 10 reads. The usual cure for a tail, a hedged
request after a fixed delay, charges twice whenever a peer waits for a refill. It was ruled out on
that ground and not built.

## Silence, not lateness

The client pings a peer that has been quiet for a round trip plus 10 ms, and leaves it only if no byte
at all follows within its patience: two round trips plus four times their spread, at least 50 ms.
Bytes are counted below TLS, because one 16 KiB record takes 130 ms at 1 Mbit/s. The old request is
cancelled but still listened for, so a false alarm on the last unit does not lose the read.

Longest wait of any read, with four readers of 4 KiB on one leaf (`examples/load.rs`), real
processes, one mirror not yet dialed, on 32 cores at a load average of 90 to 125:

| The peer in use is | Longest wait, ms |
|---|---|
| Left alone (one run) | 10 |
| Paused (five runs) | 69, 75, 79, 98, 156 |
| Killed (one run) | 37 |

One run in five missed the target. It was not looked into; a late pong on a busy machine raises the
patience on purpose, and the mirror's handshake competes for the same cores. On the tests' paused
clock both faults take under 100 ms.

A process that is off its core for 60 ms looks paused, so a false alarm can still cost a unit. For a
download with an exact count that is worse than a second's delay. Hence `patient()`, which the
command, downloads and the block reader use.

## The wrong guess: a peer that answers pings is worth waiting for

The first version stayed up to 5 s with any peer that answered pings. `scenarios/hostile.toml` showed
the flaw. A peer that is cut off from the grantors answers pings, and holds every read for 1.5 s before
it refuses. The client avoided it for 2 s and came back. With 5 of 12 peers cut off, the honest
agents' median wait rose from 5 ms to 1,572 ms although good mirrors existed.

Since d5f7dbb the client cancels a read that has made no progress for 100 ms, and moves only when the
peer answers that the read had no unit yet. That takes one more round trip than a hedge, and never
costs a unit. To keep a slow grantor group from setting every reader moving, a read moves only to a
peer that has not been left lately, and a peer that is left again stays last for twice as long.

After the change the same scenario missed 0 of 71,368 honest reads with no settling time (seed 1, one
run; its timing checks were void because the machine was overloaded).

## Two smaller mistakes, found by reading

- Round trips were sampled only when a peer fell quiet, so one slow handshake set a busy connection's
  patience for good. A ping now rides along with requests every 200 ms.
- A peer that stops cleanly answers `NoPeer`, which the client took as final although a mirror was up.
