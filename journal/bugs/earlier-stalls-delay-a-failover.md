# After a few stalls, a read stayed 400 ms at a deaf peer

Area: reading. State: fixed.

## Found by

[Runs on idle cores](../runs-on-idle-cores.md).

## How it showed

Ten peers stalled three times, for up to 350 ms. Three of them then stopped hearing. Of 4,856 reads, 33 to 53 took over 200 ms, in four runs.

## Cause

Each false alarm doubles the silence that a reader bears, up to 500 ms. That is longer than a read may take.
The rule came from [a farm whose processors were full](../choosing-a-peer.md#moves-that-made-things-worse), where each move made more false alarms.

## Fix

False alarms earn a peer at most 100 ms. Only a reader whose own ticks run late still bears up to 500.
Five runs then had 2 late reads each, which is within the 0.1% that is allowed. [Those two](late-reads.md) still took about 400 ms.

## Cost

A reader with time to spare leaves a peer that keeps stalling for over 120 ms, and each such move can cost a unit. No fleet has played this.
On one machine, mirrors that were offered three times their peak served 23,000 reads a second in time, for 17,400 before. Each is one run.
With the readers on two cores, runs in turn served 6,500, 3,500 and 2,200, for 3,900, 4,100 and 4,600 before.

## Test

The scheduler's stories: `earlier_stalls_keep_only_a_starved_reader_at_a_frozen_peer_for_long`. It failed without the fix.
`scenarios/faults/peers-deaf-after-stalls.toml` plays the load on real processes, with its limit. It needs idle cores, so CI does not play it.
