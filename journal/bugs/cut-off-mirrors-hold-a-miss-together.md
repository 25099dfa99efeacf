# Several on-demand mirrors that are cut off hold a miss for seconds

Area: on-demand. State: open.

## Found by

A simulated test that [gave an eased test its limit back](../limits-put-back.md).

## How it showed

Three on-demand mirrors reach each other, but not the publisher, which the reader does reach. A read took 1.57 s. The limit that [one such mirror](cut-off-mirror-holds-miss.md) is held to is 0.9 s. A follower heard only after 6.2 s that the file was overwritten, against a limit of 4 s.

## Cause

Not traced. Each mirror fetches through the one that is chosen for the path, and probably takes that for a source.

## Fix

None yet.

## Test

`three_cut_off_mirrors_hold_a_read_no_longer_than_one` in `testing/sim/src/publishers.rs`, an expected failure.
