# A hung disk used up the time that the publisher needed

Area: reading. State: fixed.

## Found by

An independent tester of serving, who also foresaw the case of two disks.

## How it showed

A full mirror's disk hung behind an on-demand mirror. A read ended after 9 s with "no serving peer is reachable", and the publisher was never asked. Two hung disks did the same with no on-demand mirror.

## Cause

It takes 5 s to find a peer overdue, and a read has 9. The on-demand mirror took 4 of them to say that it was still fetching, and the first of two hung disks took 5.

## Fix

The time at a mirror that says that it is fetching is not held against the read. A peer that would be found overdue too late gets half of the time that is left, if another has yet to be asked. So five hung disks in a row still leave time for a sixth peer.

Such a move can cost a second unit, as any move from an overdue peer can.

## Test

`crates/client/tests/client/failover.rs`, `peers_whose_disks_hang_leave_time_for_the_next`.

## Tried and dropped

A later deadline for each further peer would break the promise that a call ends within 10 s of its last progress.
