# Intake: any replica, or only the leader

**Replaced.** The leader now takes every batch: see [amounts in the log](amounts-in-the-log.md).

## The problem

Through a follower a refill takes three round trips: to the follower and back, the forward and the word
of the commit, and replication. At the leader it takes two. But each batch costs the grantor that it
reaches a read and a write on a socket, and on virtual machines that is most of a batch's cost.

## Options

1. A device stays with any replica, which merges its batches and forwards them.
2. A device dials all members, stays with the one whose pong says that it leads, and leaves when that
   changes (commit `b1d471d`, with `COUNTDOWN_TRY_LEADER=1`).

`countdown-lab bench refill --seconds 2` at `0663d96`, on loopback, three alternating rounds on a 32-core
virtual machine. The host was quiet in the first round and busy in the second.

| Load | Figure | Any replica | Leader only |
|---|---|---|---|
| Closed loop, 2 cores each | M refills a second | 1.89, 1.22, 1.45 | 2.15, 1.29, 1.68 |
| | p99, ms | 20, 32, 26 | 15, 25, 19 |
| `--rate 100000`, 2 cores each | p99, ms | 12, 34, 13 | 14, 25, 19 |
| | Cores used by the busiest | 1.5, 1.0, 1.5 | 1.8, 1.5, 1.8 |
| `--peers 1000 --rate 400000 --in-flight 16`, 6 cores each | p50, ms | 13, 30, 18 | 41, 55, 53 |
| | Cores used by the busiest | 2.8, 2.4, 2.7 | 4.7, 4.2, 4.7 |
| | CPU for a batch, all three, µs | 47, 47, 50 | 30, 36, 33 |
| `--fault pause` | Longest wait, ms | 101, 94, 91 | 177, 142, 158 |
| | Peers that moved, of 200 | 57, 88, 69 | 200, 200, 200 |

## The choice

Any replica. The leader alone is better with a hundred reports to a batch, and cheaper in total. With small
batches, which is what a large fleet sends, it does three machines' socket work on one, and the median wait is
two to three times as long. It misses the 150 ms for a paused leader in two rounds of three, because every
peer has to find the new one. And 30,000 devices do not fit the 16,384 connections of one grantor.

The price is the third round trip, which loopback hides. For a few peers far from the grantors the leader
would be a third quicker. A group of three [no longer pays it](early-commit.md); a group of five still does.

I expected forwarding to be nearly free. It is not: with small batches the leader alone used about a
third less CPU for each.
