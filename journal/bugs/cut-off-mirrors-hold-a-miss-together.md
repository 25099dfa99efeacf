# Several on-demand mirrors that are cut off hold a miss for seconds

Area: on-demand. State: open.

## Found by

A simulated test that [gave an eased test its limit back](../limits-put-back.md).

## How it showed

Three on-demand mirrors reach each other, but not the publisher, which the reader does reach. A read took 1.57 s. The limit that [one such mirror](cut-off-mirror-holds-miss.md) is held to is 0.9 s. A follower heard only after 6.2 s that the file was overwritten, against a limit of 4 s.

## Cause

A log of the refusals shows that the reader asks the on-demand mirrors in turn, and the publisher last. Each mirror that fetches through the chosen one took about 0.7 s to say that it has no source. Later reads took 0.2 s. The follower heard from the publisher after 1.7 s, and went on asking the mirrors.

## Fix

None yet. One attempt offered a read to the publisher after the first mirror's refusal, in `Choice::first`, as is done for full copies. Every miss then took under 0.9 s, and the client's tests passed, but that refusal still took 4.15 s.
It was not kept, as it has yet to be tried with a slow laptop behind many mirrors, which [earlier cures swamped](../thin-publishers.md).

## Test

`three_cut_off_mirrors_hold_a_miss_no_longer_than_one` and `three_cut_off_mirrors_hold_a_refusal_no_longer_than_one` in `testing/sim/src/publishers.rs`, both expected failures.
