# Own download hides the grantors

Area: network. State: fixed.

## Found by

An independent tester of reading.

## How it showed

One `get` fills a link's queue of 1.5 s, at 256 kbit/s. A `cat` beside it exits 6 after 6 s, with "no majority". Every server is up. It was also seen at 1 Mbit/s.

## Cause

A first call takes three round trips, and had 6 s whatever the path. Only peers were excused a crowded one.

## Fix

A dial that a grantor's machine answers slowly earns calls more time: see [time on a crowded path](../time-on-a-crowded-path.md).

## Test

`a_call_sits_out_a_path_with_a_full_queue_but_not_for_ever` and the test after it, in `crates/link/tests/stories.rs`.
