# Parked reads waited up to a second beside free units

Area: counts. State: fixed.

## Found by

The journal had it as a known limit. An independent tester of the known limits showed it on the real programs.

## How it showed

Twelve units came back while 24 reads waited at a healthy peer, behind a line whose peer was frozen. In 9 of 15 rounds the first read took 225 to 981 ms, and in 4 it was refused.

## Cause

A remainder of under 24 units is kept for the leaf's next report, so that a backlog does not grind its window into single units. A frozen peer sends none, and the remainder was next offered at the tick of one second.

## Fix

The leader notes the leaves whose remainder it has kept, and offers it after 50 to 100 ms without a report.

A first version entered the leader's office at each of those ticks. That also reviewed the mergers in the middle of an overload, and `mergers_are_back_at_work_two_seconds_after_an_overload` failed. A tick with nothing to offer now does nothing.

The script then still had reads refused, [for another reason](frozen-peers-get-returned-units.md).

## Test

`a_parked_line_gets_what_is_left_when_the_line_ahead_of_it_falls_silent` in `crates/budget/tests/stories/backlogs.rs` now allows 150 ms.
