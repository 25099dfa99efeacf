# A device never dialled again the one grantor that it could reach

Area: network. State: fixed.

## Found by

The simulation, in seed 182.

## How it showed

A holder knew three grantors. Two had been replaced and were off, and the third had once been too slow to welcome it. The group worked, and the holder dialled only the two dead ones for a minute, until the run ended.

## Cause

A timeout is taken for a crowd, so the slow grantor was dialled only while no other dial was out. Dials to machines that are off take 3 s each, and two of them overlapped for ever.

The same could happen another way: among grantors that had all failed, the first in the list always went first, so two that hung kept out a third.

## Fix

A dial to a grantor whose last failure was no sign of a crowd does not count as a place in a queue. Grantors that have failed take turns.

In a crowd, a device may now be in two queues after one of its connections was lost. That cost was not measured.

## Test

`a_grantor_that_once_was_slow_is_tried_again_however_the_others_fail` in `crates/link/tests/stories.rs`.
