# An on-demand mirror charged for misses that nobody had given up

Area: on-demand. State: fixed.

## Found by

An independent tester of the core.

## How it showed

After a count ran out and was topped up exactly, `get` ended as exhausted with 295 of 300 files. With a cache of 8 MiB and a slow reader, an exact count got 78 of 80.

## Cause

Whatever a leaf still owed when its reads ended [counted as given up](../paying-for-misses.md). That included fetches whose reads the mirror had itself refused, and pieces that it had dropped before it sent them.

## Fix

The peer waives a read's fetch when it refuses that read as exhausted or for want of a majority, or finds its pieces gone. Both of the tester's scripts now get every file.
When no unit could be had, the leaf's other misses must show one again. Otherwise each freed place would buy another fetch, and one unit a thousand.

## Cost

Each top-up of an exhausted count, and each outage, can bring 16 further unpaid fetches. So can a cache that is too small for the reads under way.

## Test

`misses_that_were_refused_as_exhausted_cost_no_later_read_and_end_the_fetching` in `tests/cli/on_demand/faults.rs`, and `a_waived_miss_frees_its_own_place_which_one_that_waits_gets_only_if_units_are_left` in `crates/on-demand/src/readers.rs`.
