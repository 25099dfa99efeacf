# Lost packets after a cut keep a read going for over 10 s

Area: reading. State: open.

## Found by

An independent checker of records, in one of ten runs on idle cores.

## How it showed

Readers were cut off from two peers for 8 s, and their links lost packets for 1.7 s more. Then 31 reads that each named one peer were refused over 10 s after their leaf's last progress. The longest took 10.7 s.

An independent tester of the core found a worse case in release 0.8. The only peer is frozen, and an idle network drops one packet of the dial. `cat` fails after 31 s, where it takes 5 s with no loss.

## Cause

The kernel's repeat of a dial gets through when the cut heals. The scheduler takes that dial's whole time for a round trip, and so [excuses the peer's silence](../slow-but-alive.md#a-crowd-loses-packets).
Only a quick answer ends the excuse, and the read then has 1 s more to use the new connection. All these reads ended 1.05 s after the losses did. A read that names its peer never leaves its first connection, where TCP is still backing off.
This comes from the record's times and the code. The scheduler's story gives the same 10.7 s.

## Fix

None. By the times that the scheduler sees, this is a crowded path: a slow dial, and then a slow handshake. Without that excuse, 7 to 17 of 40 jobs on a crowded link failed.
A shorter last second would only move the limit, as the losses can last longer. The kernel's own measure of the round trip, in `TCP_INFO`, could tell a lost packet from a full queue. It was not tried.

## Test

The scheduler's stories: `packets_that_are_lost_after_a_cut_earn_a_read_no_more_time` is expected to fail. So is `scripts/known-bugs/readers/one-lost-packet-makes-a-read-wait-30-s.py`.
