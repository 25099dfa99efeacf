# One starved grantor slows the peers that pulse there

Area: serving. State: open.

## Found by

[The third run at full size](../where-the-time-goes.md#what-is-the-hosts-and-what-is-ours), where it is inferred. The fleet on a paused clock shows it.

## How it showed

One follower stops for 30 ms in each 50. In a surge 0.7 to 3.8% of the reads are late, and none are without pulses. It is new since 0.7.

## Cause

A peer that pulses keeps to one grantor until that one is silent, and its patience grows with the grantor's slowness.

## Earlier attempts

[Four were tried](../where-the-time-goes.md#pulses-not-mended). Each that works well gives back what pulses save on weak cards.

## Test

`one_starved_follower_makes_few_reads_late` in `crates/grantor/tests/group/fleet` is expected to fail. With the surge only one second after the starving began, its seed did not show the bug.

It once passed, and so failed CI. Two runs of one binary agreed for two seconds and then parted, so the seed does not fix every choice. What else chooses was not found; the test of 400 peers with no starved grantor replayed exactly, twice. In one the peers had left the starved follower before the surge, with 0.007% late, and in the other 3.6% were. Both had over 0.6% late in the calm before. So the test now asks the same of that calm, and a p99 of 60 ms of the surge.
